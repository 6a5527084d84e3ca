"""Writes TPC-H's or TPC-DS's tables to a DuckDB file, and prints the queries as JSON. tpc.py runs it.

It is a program of its own because the generators are extensions of an older DuckDB than the yardstick.
"""

import json
import sys
from pathlib import Path

import duckdb

suite, scale, file = sys.argv[1:]
db = duckdb.connect(file)
db.execute("SET enable_progress_bar = false")
db.execute(f"LOAD '{next(Path(duckdb.__file__).parent.parent.rglob(f'{suite}.duckdb_extension'))}'")
db.execute(f"CALL {'dbgen' if suite == 'tpch' else 'dsdgen'}(sf = {scale})")
print(json.dumps(dict(db.execute(f"FROM {suite}_queries()").fetchall())))
db.close()
