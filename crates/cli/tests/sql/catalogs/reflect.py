"""Prints what SQLAlchemy and pandas find in freight.sql's tables. The arguments are a DSN and a driver's name."""

import datetime
import sys
from decimal import Decimal

import pandas
import sqlalchemy
from sqlalchemy.schema import CreateTable

DSN, DRIVER = sys.argv[1:]
engine = sqlalchemy.create_engine(DSN.replace("postgresql:", f"postgresql+{DRIVER}:"))


def inspect_everything():
    inspector = sqlalchemy.inspect(engine)
    print(inspector.default_schema_name, inspector.get_schema_names(), inspector.has_schema("billing"))
    print(inspector.has_table("shipment"), inspector.has_table("invoice"), inspector.has_table("invoice", "billing"))
    for schema in None, "billing":
        for kind in "table_names", "view_names", "materialized_view_names", "sequence_names", "enums", "domains":
            print(schema, kind, sorted(getattr(inspector, f"get_{kind}")(schema)))
        for name in sorted(inspector.get_table_names(schema) + inspector.get_view_names(schema)):
            print(*inspector.get_columns(name, schema), sep="\n")
            for kind in "pk_constraint", "foreign_keys", "indexes", "unique_constraints", "check_constraints", "table_comment":
                print(name, kind, getattr(inspector, f"get_{kind}")(name, schema))
    with engine.connect() as connection:
        count = f"SELECT count(*) FROM ({inspector.get_view_definition('heavy').rstrip(';')}) again"
        print("the view's definition finds", connection.scalar(sqlalchemy.text(count)))
        connection.execute(sqlalchemy.text("CREATE TEMP TABLE scratch (n integer)"))
        print(sqlalchemy.inspect(connection).get_temp_table_names())


def reflect_and_create_again():
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, views=True)
    shipment = metadata.tables["shipment"]
    print(sorted(metadata.tables), shipment.comment)
    with engine.begin() as connection:
        print(connection.execute(sqlalchemy.select(shipment).order_by(shipment.c.id)).all())
        shipment.to_metadata(sqlalchemy.MetaData(), name="again").create(connection)
        again = sqlalchemy.Table("again", sqlalchemy.MetaData(), autoload_with=connection)
        print(*sorted(str(CreateTable(again).compile(engine)).replace(", \n", "\n").splitlines()), again.c.kg.comment, sep="\n")
        again.drop(connection, checkfirst=True)


def frames_go_in_and_come_out():
    frame = pandas.DataFrame({
        "n": [1, 2, 3],
        "ratio": [0.5, None, -1e300],
        "Label": ["a'b", None, "ü"],
        "flag": [True, False, True],
        "at": pandas.to_datetime(["2025-01-01 10:00", None, "2025-12-31 23:59"], utc=True),
        "day": [datetime.date(2025, 1, 1), None, datetime.date(1999, 2, 3)],
    })
    print(frame.to_sql("frame", engine))
    print(frame.to_sql("frame", engine, index=False, if_exists="replace", chunksize=2))
    print(frame.to_sql("frame", engine, index=False, if_exists="append", method="multi"))
    query = sqlalchemy.text("SELECT id, kg, sent FROM shipment WHERE kg > :least")
    for result in (
        pandas.read_sql_table("frame", engine).sort_values("n"),
        pandas.read_sql("shipment", engine).sort_values("id"),
        pandas.read_sql(query, engine, params={"least": Decimal(100)}),
        *pandas.read_sql("SELECT n FROM frame ORDER BY n", engine, chunksize=4),
    ):
        print(result.to_csv(index=False), result.dtypes.to_dict())
    with engine.begin() as connection:
        connection.execute(sqlalchemy.text("DROP TABLE frame"))


inspect_everything()
reflect_and_create_again()
frames_go_in_and_come_out()
