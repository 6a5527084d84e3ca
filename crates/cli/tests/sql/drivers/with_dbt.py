"""Runs a dbt project for three nights, and prints its tables after each. Its incremental model and its snapshot merge."""

import os
import sys
import tempfile
from pathlib import Path

import psycopg2
from dbt.cli.main import dbtRunner
from psycopg2.extensions import parse_dsn

FILES = {
    "dbt_project.yml": "{name: freight, profile: freight, flags: {send_anonymous_usage_stats: false}}",
    "models/loads.sql": """
        {{ config(materialized='incremental', incremental_strategy='merge', unique_key='id',
                  on_schema_change='append_new_columns', indexes=[{'columns': ['id'], 'unique': true}]) }}
        SELECT * FROM public.arrivals
        {% if is_incremental() %} WHERE night > (SELECT max(night) FROM {{ this }}) {% endif %}""",
    "models/by_status.sql": "{{ config(materialized='table') }} SELECT status, count(*) AS loads FROM {{ ref('loads') }} GROUP BY 1",
    "models/by_night.sql": """
        {{ config(materialized='materialized_view', indexes=[{'columns': ['night']}, {'columns': ['arrivals'], 'type': 'hash'}]) }}
        SELECT night, count(*) AS arrivals FROM public.arrivals GROUP BY 1""",
    "models/schema.yml": """
models:
  - name: loads
    columns: [{name: id, data_tests: [unique, not_null]}]
  - name: by_status
    config: {contract: {enforced: true}}
    columns: [{name: status, data_type: text, constraints: [{type: primary_key}]}, {name: loads, data_type: bigint}]""",
    "snapshots/history.sql": """
        {% snapshot history %} {{ config(unique_key='id', strategy='check', check_cols=['status']) }}
        SELECT id, status FROM {{ ref('loads') }} {% endsnapshot %}""",
}


def main(dsn):
    address = parse_dsn(dsn)
    connection = psycopg2.connect(dsn)
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("CREATE TABLE arrivals (id int, night int, status text)")
    output = {
        "type": "postgres",
        "host": address["host"].split(",")[0],
        "port": int(address["port"].split(",")[0]),
        "user": address["user"],
        "password": "",
        "dbname": connection.info.dbname,
        "schema": "marts",
        "threads": 2,
    }
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        for name, text in {**FILES, "profiles.yml": str({"freight": {"target": "it", "outputs": {"it": output}}})}.items():
            Path(name).parent.mkdir(exist_ok=True)
            Path(name).write_text(text)
        for night in range(3):
            if night == 2:
                cursor.execute("ALTER TABLE arrivals ADD miles int DEFAULT 7")
            cursor.execute(f"INSERT INTO arrivals SELECT {night} * 600 + i, {night}, 'night {night}' FROM generate_series(1, 1000) i")
            result = dbtRunner().invoke(["--quiet", "build"])
            assert result.success, result.exception or [it.message for it in result.result]
            for query in (
                "SELECT * FROM marts.by_status ORDER BY 1",
                "SELECT * FROM marts.by_night ORDER BY 1",
                "SELECT count(*), count(DISTINCT id), sum(night) FROM marts.loads",
                "SELECT count(*), count(dbt_valid_to) FROM marts.history",
            ):
                cursor.execute(query)
                print(cursor.fetchall())


main(sys.argv[1])
