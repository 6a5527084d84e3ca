#!/usr/bin/env python3
"""Draws docs/speed.svg from speed.csv: a bar for each median, and a dot for each run."""

import csv
from pathlib import Path
from statistics import median

BENCH = Path(__file__).resolve().parent
COLOURS = {"Ledgerline": "#2f7fc1", "DuckDB": "#e3a72f", "baseline": "#b4bcc4"}
PANELS = [
    ("The close: queries an hour (more is better)", "kestrel", "queries_per_hour"),
    ("The close: peak MiB, all processes together", "kestrel", "all_mib"),
    ("Text and sparse keys: queries an hour", "bazaar", "queries_per_hour"),
    ("Text and sparse keys: peak MiB", "bazaar", "all_mib"),
]
PANEL_WIDTH, PANEL_HEIGHT, LABEL_WIDTH, LONGEST_BAR, ROW_HEIGHT = 410, 125, 90, 240, 28


def panel(runs, title, workload, figure):
    runs = [run for run in runs if run["workload"] == workload]
    scale = LONGEST_BAR / max(int(run[figure]) for run in runs)
    yield f'<text x="12" y="24" font-weight="bold">{title}</text>'
    for row, (system, colour) in enumerate(COLOURS.items()):
        if values := [int(run[figure]) for run in runs if run["system"] == system]:
            top = 36 + row * ROW_HEIGHT
            yield f'<text x="12" y="{top + 15}">{system}</text>'
            yield f'<rect x="{LABEL_WIDTH}" y="{top}" width="{median(values) * scale:.0f}" height="20" fill="{colour}"/>'
            yield from (f'<circle cx="{LABEL_WIDTH + value * scale:.0f}" cy="{top + 10}" r="2.5"/>' for value in values)
            yield f'<text x="{LABEL_WIDTH + max(values) * scale + 8:.0f}" y="{top + 15}">{median(values):,.0f}</text>'


def main():
    runs = list(csv.DictReader((BENCH / "speed.csv").read_text().splitlines()))
    size = f'width="{2 * PANEL_WIDTH}" height="{2 * PANEL_HEIGHT - 20}"'
    svg = [f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">', f'<rect {size} fill="white"/>']
    for place, description in enumerate(PANELS):
        svg += [f'<g transform="translate({place % 2 * PANEL_WIDTH} {place // 2 * PANEL_HEIGHT})">', *panel(runs, *description), "</g>"]
    (BENCH.parent / "docs/speed.svg").write_text("\n".join([*svg, "</svg>\n"]))


if __name__ == "__main__":
    main()
