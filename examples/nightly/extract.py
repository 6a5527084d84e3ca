#!/usr/bin/env python3
"""Stands in for the systems upstream: writes one night's files into the load folder. Some of their lines are bad."""

import argparse
import gzip
import random
from datetime import date, timedelta
from pathlib import Path

SHIPPERS = 500
DEPOTS = 4


def write_shippers(folder, dice):
    lines = (f"{number}|Spédition {number}|{dice.choices(['bronze', 'silver', 'gold'], [8, 1, 1])[0]}\n" for number in range(SHIPPERS))
    (folder / "shippers.txt").write_text("".join(lines), encoding="latin-1")


def write_scans(folder, night, scans, dice):
    """A scan is of a waybill of that day or of the day before. A waybill may be scanned several times."""
    for depot in range(DEPOTS):
        with gzip.open(folder / f"scans_{depot}.csv.gz", "wt", compresslevel=1) as file:
            print("scan_id,waybill,booked,shipper_id,status,kilos", file=file)
            for scan in range(depot, scans, DEPOTS):
                booked = night - timedelta(days=dice.random() < 0.3)
                waybill = booked.toordinal() * 10**8 + dice.randrange(scans)
                status = dice.choices(["booked", "in transit", "delivered", "cancelled"], [4, 4, 4, 1])[0]
                kilos = "heavy" if scan % 1009 == 1008 else f"{dice.uniform(1, 900):.2f}"
                print(f"{scan},{waybill},{booked:%d/%m/%Y},{waybill % SHIPPERS},{status},{kilos}", file=file)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load_folder", type=Path)
    parser.add_argument("night", type=date.fromisoformat)
    parser.add_argument("--scans", type=int, default=200_000)
    args = parser.parse_args()
    folder = args.load_folder / "inbound" / str(args.night)
    folder.mkdir(parents=True, exist_ok=True)
    dice = random.Random(args.night.toordinal())
    write_shippers(folder, dice)
    write_scans(folder, args.night, args.scans, dice)


main()
