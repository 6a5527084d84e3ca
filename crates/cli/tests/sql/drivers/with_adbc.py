"""Moves Arrow tables in and out through ADBC, which uses binary COPY both ways, and prints all that it sees.

Run against Ledgerline and against PostgreSQL, it must print the same.
"""
import datetime
import decimal
import sys

import adbc_driver_postgresql.dbapi as adbc
import pyarrow as pa
import pyarrow.compute as pc

MOMENT = datetime.datetime(2025, 3, 1, 10, 20, 30, 456)
PARCELS = pa.table({
    "id": pa.array([1, 2, 3], pa.int64()),
    "legs": pa.array([-32768, None, 3], pa.int16()),
    "zone": pa.array([7, None, 2**31 - 1], pa.int32()),
    "ratio": pa.array([0.5, None, float("-inf")], pa.float32()),
    "volume": pa.array([1e300, None, -0.0]),
    "kg": pa.array([decimal.Decimal("12.50"), None, decimal.Decimal("-0.01")], pa.decimal128(9, 2)),
    "fragile": [True, None, False],
    "label": ["naïve\t'", None, ""],
    "carrier": pa.array(["a", None, "a"]).dictionary_encode(),
    "photo": [b"\x00\xff", None, b""],
    "sent": [MOMENT.date(), None, datetime.date(1969, 12, 31)],
    "scanned": [MOMENT, None, datetime.datetime(1900, 1, 1)],
    "due": pa.array([MOMENT, None, MOMENT], pa.timestamp("us", "UTC")),
    "delay": [datetime.timedelta(days=1, seconds=2), None, datetime.timedelta(0)],
    "stops": pa.array([[1, None, 3], None, []], pa.list_(pa.int32())),
    "tags": [["a b", ""], None, [None]],
})


def show(title, table):
    print(title, table.schema.to_string(show_field_metadata=False), *table.to_pylist(), sep="\n")


with adbc.connect(sys.argv[1]) as connection, connection.cursor() as cursor:
    def query(sql, parameters=None):
        cursor.execute(sql, parameters)
        return cursor.fetch_arrow_table()

    cursor.execute("CREATE SCHEMA arrow")
    for mode in "create", "replace", "append", "create_append":
        print(mode, cursor.adbc_ingest("parcel", PARCELS, mode, db_schema_name="arrow"))
    print("temporary", cursor.adbc_ingest("wanted", PARCELS.select(["id"]), temporary=True))
    connection.commit()
    show("all", query("SELECT * FROM arrow.parcel JOIN wanted USING (id) ORDER BY id"))
    show("none", query("SELECT * FROM arrow.parcel WHERE false"))
    show("computed", query("SELECT avg(kg)::numeric(9,3), array_agg(DISTINCT zone), '12:30'::time, 'r'::name, 7::oid FROM arrow.parcel"))
    show("bound", query("SELECT id, $2 AS note FROM arrow.parcel WHERE id = ANY ($1) ORDER BY id", ([1, 3], "é")))
    cursor.executemany("UPDATE arrow.parcel SET label = $1 WHERE id = $2", [("one", 1), (None, 3)])
    print("updated", cursor.rowcount)
    connection.rollback()
    print(cursor.adbc_execute_schema("SELECT id, tags, kg FROM arrow.parcel").to_string(show_field_metadata=False))

    many = pa.table({"n": pa.array(range(300_000), pa.int64())})
    many = many.append_column("text", pc.cast(many["n"], pa.string()))
    print("many", cursor.adbc_ingest("many", many.to_reader(10_000), db_schema_name="arrow"))
    print("came back", query("SELECT * FROM arrow.many ORDER BY n").equals(many))
    connection.commit()

    for failing in lambda: query("SELECT 1 / (n - 200000) FROM arrow.many"), lambda: cursor.adbc_ingest("many", many, db_schema_name="arrow"):
        try:
            sys.exit(f"no error, but {failing()}")
        except (adbc.Error, OSError) as error:
            print("failed", "division by zero" in str(error), "already exists" in str(error))
        connection.rollback()

    print(connection.adbc_get_table_schema("parcel", db_schema_filter="arrow").to_string(show_field_metadata=False))
    print(connection.adbc_current_db_schema, connection.adbc_get_info()["vendor_name"], sorted(connection.adbc_get_table_types()))
    objects = connection.adbc_get_objects(catalog_filter=connection.adbc_current_catalog, db_schema_filter="arrow")
    [catalog] = objects.read_all().to_pylist()
    for schema in catalog["catalog_db_schemas"]:
        for table in sorted(schema["db_schema_tables"], key=lambda table: table["table_name"]):
            print(table["table_name"], table["table_type"], table["table_constraints"])
            print(*sorted((c["ordinal_position"], c["column_name"], c["remarks"]) for c in table["table_columns"]))
