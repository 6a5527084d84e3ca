"""Has SQLMesh apply a plan, change a model in a second environment and promote it, and prints the tables after each.

SQLMesh keeps its own state in the same database, in tables with primary keys.
"""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

os.environ["SQLMESH__DISABLE_ANONYMIZED_ANALYTICS"] = "true"

import psycopg2  # noqa: E402
from psycopg2.extensions import parse_dsn  # noqa: E402
from sqlmesh import Context  # noqa: E402
from sqlmesh.core.config import Config, GatewayConfig, ModelDefaultsConfig, PostgresConnectionConfig  # noqa: E402

MODELS = {
    "daily": """MODEL (name marts.daily, kind INCREMENTAL_BY_TIME_RANGE (time_column day), audits (not_null(columns := (id))));
        SELECT id::int, day::date, status::text FROM public.arrivals WHERE day BETWEEN @start_date AND @end_date""",
    "latest": """MODEL (name marts.latest, kind INCREMENTAL_BY_UNIQUE_KEY (unique_key id));
        SELECT id::int, max(status)::text AS status FROM marts.daily WHERE day BETWEEN @start_date AND @end_date GROUP BY id""",
    "summary": "MODEL (name marts.summary, kind FULL); SELECT status::text, count(*)::bigint AS loads FROM marts.latest GROUP BY status",
}


def main(dsn):
    address = parse_dsn(dsn)
    connection = psycopg2.connect(dsn)
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("""CREATE TABLE arrivals AS SELECT d * 600 + i AS id, date '2025-01-01' + d AS day, 'day ' || d AS status
        FROM generate_series(0, 3) d, generate_series(1, 1000) i""")
    warehouse = PostgresConnectionConfig(
        host=address["host"].split(",")[0],
        port=int(address["port"].split(",")[0]),
        user=address["user"],
        password="",
        database=connection.info.dbname,
    )
    defaults = ModelDefaultsConfig(dialect="postgres", start="2025-01-01")
    config = Config(gateways={"it": GatewayConfig(connection=warehouse)}, model_defaults=defaults)

    def step(action, schema):
        with contextlib.redirect_stdout(sys.stderr):
            context = Context(paths=folder, config=config)
            action(context)
            context.close()
        cursor.execute(f"SELECT * FROM {schema}.summary ORDER BY 1")
        print(cursor.fetchall())

    def plan(environment, now):
        return lambda context: context.plan(environment, execution_time=now, auto_apply=True, no_prompts=True)

    with tempfile.TemporaryDirectory() as folder:
        models = Path(folder, "models")
        models.mkdir()
        for name, text in MODELS.items():
            (models / f"{name}.sql").write_text(text)
        step(plan("prod", "2025-01-03"), "marts")
        step(lambda context: context.run(execution_time="2025-01-05", ignore_cron=True), "marts")
        (models / "summary.sql").write_text(MODELS["summary"].replace("count(*)", "sum(id)"))
        step(plan("dev", "2025-01-05"), "marts__dev")
        step(plan("prod", "2025-01-05"), "marts")


if __name__ == "__main__":
    main(sys.argv[1])
