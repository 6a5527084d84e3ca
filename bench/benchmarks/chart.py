#!/usr/bin/env python3
"""Draws journal/runs/speed.svg from speed.csv and scale.svg from scale.csv: a bar for each median, and a dot for each run."""

import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

HERE = Path(__file__).resolve().parent
COLOURS = {"Ledgerline": "#2f7fc1", "DuckDB": "#e3a72f", "baseline": "#b4bcc4"}
PANELS = [
    ("The close: queries an hour (more is better)", "kestrel", "queries_per_hour"),
    ("The close: peak MiB, all processes together", "kestrel", "all_mib"),
    ("Text and sparse keys: queries an hour", "bazaar", "queries_per_hour"),
    ("Text and sparse keys: peak MiB", "bazaar", "all_mib"),
    ("A bank's postings: queries an hour", "thaler", "queries_per_hour"),
    ("A bank's postings: peak MiB", "thaler", "all_mib"),
]
PANEL_WIDTH, PANEL_HEIGHT, LABEL_WIDTH, MAX_BAR, ROW_HEIGHT = 410, 125, 90, 240, 28


def panel(title, bars):
    scale = MAX_BAR / max(max(values) for values in bars.values())
    yield f'<text x="12" y="24" font-weight="bold">{title}</text>'
    for row, (label, values) in enumerate(bars.items()):
        top, colour = 36 + row * ROW_HEIGHT, COLOURS.get(label, COLOURS["Ledgerline"])
        yield f'<text x="12" y="{top + 15}">{label}</text>'
        yield f'<rect x="{LABEL_WIDTH}" y="{top}" width="{median(values) * scale:.0f}" height="20" fill="{colour}"/>'
        yield from (f'<circle cx="{LABEL_WIDTH + value * scale:.0f}" cy="{top + 10}" r="2.5"/>' for value in values)
        yield f'<text x="{LABEL_WIDTH + max(values) * scale + 8:.0f}" y="{top + 15}">{median(values):,.0f}</text>'


def draw(name, panels):
    size = f'width="{2 * PANEL_WIDTH}" height="{(len(panels) + 1) // 2 * PANEL_HEIGHT + 5}"'
    svg = [f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">', f'<rect {size} fill="white"/>']
    for place, (title, bars) in enumerate(panels.items()):
        svg += [f'<g transform="translate({place % 2 * PANEL_WIDTH} {place // 2 * PANEL_HEIGHT})">', *panel(title, bars), "</g>"]
    (HERE.parents[1] / "journal/runs" / name).write_text("\n".join([*svg, "</svg>\n"]))


def read(name):
    return list(csv.DictReader((HERE / name).read_text().splitlines()))


def speed_bars(workload, figure):
    runs = [run for run in read("speed.csv") if run["workload"] == workload]
    bars = {system: [int(run[figure]) for run in runs if run["system"] == system] for system in COLOURS}
    return {system: values for system, values in bars.items() if values}


def main():
    draw("speed.svg", {title: speed_bars(workload, figure) for title, workload, figure in PANELS})
    panels = defaultdict(lambda: defaultdict(list))
    for run in read("scale.csv"):
        panels[run["panel"]][run["label"]].append(int(run["value"]))
    draw("scale.svg", panels)


if __name__ == "__main__":
    main()
