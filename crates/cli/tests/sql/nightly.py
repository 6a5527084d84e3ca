"""Works out from the files alone what `examples/nightly` should have made of them, and compares: `nightly.py DSN FOLDER`"""

import csv
import gzip
import sys
from collections import Counter
from datetime import date, datetime
from decimal import ROUND_HALF_UP, Decimal
from pathlib import Path

import duckdb
import psycopg

RATES = {"gold": Decimal("0.80"), "silver": Decimal("0.90"), "bronze": Decimal(1)}
KEPT_MONTHS = 3

dsn, folder = sys.argv[1], Path(sys.argv[2])
nights = sorted(date.fromisoformat(path.name) for path in (folder / "inbound").iterdir())
deliveries, versions, rejects = {}, {}, Counter()

for night in nights:
    files = folder / "inbound" / str(night)
    for line in (files / "shippers.txt").read_text("latin-1").splitlines():
        shipper, name, tier = line.split("|")
        history = versions.setdefault(int(shipper), [])
        if not history or history[-1][1:] != (name, tier):
            history.append((night if history else date.min, name, tier))
    scans = [scan for path in files.glob("scans_*") for scan in csv.DictReader(gzip.open(path, "rt"))]
    for scan in sorted(scans, key=lambda scan: int(scan["scan_id"])):
        key = int(scan["waybill"]), datetime.strptime(scan["booked"], "%d/%m/%Y").date()
        if scan["kilos"] == "heavy":
            rejects[night] += 1
        elif scan["status"] == "cancelled":
            deliveries.pop(key, None)
        else:
            deliveries[key] = int(scan["shipper_id"]), scan["status"], Decimal(scan["kilos"])

first_month = sorted({night.replace(day=1) for night in nights})[-KEPT_MONTHS:][0]
deliveries = {key: row for key, row in deliveries.items() if key[1] >= first_month}
counts, revenue = Counter(), Counter()
for (_, booked), (shipper, _, kilos) in deliveries.items():
    tier = [tier for since, _, tier in versions[shipper] if since <= booked][-1]
    counts[booked.replace(day=1), tier] += 1
    revenue[booked.replace(day=1), tier] += (kilos * RATES[tier]).quantize(Decimal("0.01"), ROUND_HALF_UP)
summary = sorted((*group, count, revenue[group]) for group, count in counts.items())

rows = psycopg.connect(dsn, autocommit=True).execute
assert rows("TABLE dw.delivery ORDER BY 1, 2").fetchall() == sorted(key + row for key, row in deliveries.items())
assert rows("SELECT shipper_id, greatest(valid_from, '0001-01-01'), name, tier FROM dw.shipper ORDER BY 1, 2").fetchall() == [
    (shipper, *version) for shipper in sorted(versions) for version in versions[shipper]
]
assert rows("SELECT count(*) - count(DISTINCT shipper_key) FROM dw.shipper").fetchone() == (0,)
assert dict(rows("SELECT night, count(*) FROM etl.reject WHERE content LIKE '%heavy' GROUP BY 1").fetchall()) == rejects
assert rows("TABLE dw.monthly_revenue ORDER BY 1, 2").fetchall() == summary
assert duckdb.sql(f"FROM '{folder}/outbound/revenue_{nights[-1]}.parquet'").fetchall() == summary
