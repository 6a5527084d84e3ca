// Makes elements, and spells numbers for people.
//
// Invariant: a string only ever becomes a text node or a property, never HTML. Query texts are anybody's.

/** `make("td.number", {title}, child, ...)`. Children are nodes, strings or arrays; null and false are left out. */
export function make(selector, { vars = {}, data = {}, ...properties } = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = Object.assign(document.createElement(tag), properties);
  element.classList.add(...classes.filter(Boolean));
  Object.assign(element.dataset, data);
  for (const [name, value] of Object.entries(vars)) element.style.setProperty(`--${name}`, value);
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

/** Each column is [heading, class, what a row shows there]. */
export function table(columns, rows, { empty, properties = () => ({}) }) {
  if (rows.length === 0) return make("p.empty", {}, empty);
  const cells = (row) => columns.map(([, kind, show]) => make(`td.${kind}`, {}, show(row)));
  return make("table", {},
    make("thead", {}, make("tr", {}, columns.map(([heading, kind]) => make(`th.${kind}`, {}, heading)))),
    make("tbody", {}, rows.map((row) => make("tr", properties(row), cells(row)))));
}

/**
 * Repaints an element, and gives the focus and the scrolling of its old descendants to the new ones in their places.
 * One with `data-key` is found by that, since rows come and go.
 */
export function keepingPlace(root, paint) {
  const stepTo = (element) => element.dataset.key ?? [...element.parentElement.children].indexOf(element);
  const pathTo = (element) => (element === root ? [] : [...pathTo(element.parentElement), stepTo(element)]);
  const follow = (element, step) =>
    typeof step === "number" ? element?.children[step] : [...(element?.children ?? [])].find((it) => it.dataset.key === step);
  const focus = root.contains(document.activeElement) && pathTo(document.activeElement);
  const scrolled = [root, ...root.querySelectorAll("pre, .tree")].filter((it) => it.scrollTop || it.scrollLeft);
  const places = scrolled.map((it) => [pathTo(it), { top: it.scrollTop, left: it.scrollLeft }]);
  paint(root);
  for (const [path, place] of places) path.reduce(follow, root)?.scrollTo(place);
  if (focus) focus.reduce(follow, root)?.focus({ preventScroll: true });
}

export const bar = (share, kind = "") => make(`span.bar.${kind}`, { vars: { share: Math.min(1, share || 0) } });
export const figure = (name, value, kind = "") => make(`div.${kind}`, {}, make("dt", {}, name), make("dd", {}, value));
export const sum = (rows, column) => rows.reduce((total, row) => total + Number(row[column]), 0);
export const percent = (share) => `${Math.floor(100 * share)}%`;

function scaled(number, step, units) {
  const power = Math.min(units.length - 1, Math.floor(Math.log(Math.max(1, number)) / Math.log(step)));
  const value = number / step ** power;
  return value.toFixed(power > 0 && value < 10 ? 1 : 0) + units[power];
}

export const count = (number) => scaled(Number(number), 1000, ["", "K", "M", "B", "T"]);
export const bytes = (number) => (number > 0 ? scaled(number, 1024, [" B", " KiB", " MiB", " GiB", " TiB"]) : "–");

export function moment(seconds) {
  const style = { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", hour12: false };
  return new Date(1000 * seconds).toLocaleString(undefined, style);
}

export function duration(milliseconds) {
  const ms = Number(milliseconds);
  if (ms < 1000) return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  if (ms < 120e3) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 7200e3 ? `${Math.round(ms / 60e3)} min` : `${(ms / 3600e3).toFixed(1)} h`;
}
