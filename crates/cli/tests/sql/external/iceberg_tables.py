"""Makes `iceberg.tar.gz`: Iceberg tables that Spark and pyiceberg wrote, and in `expected` the rows that their writers read from them.

    pip install 'pyspark==3.5.*' 'pyiceberg[pyarrow,sql-sqlite,pyiceberg-core]' 'moto[server]'
    mvn dependency:copy -Dartifact=org.apache.iceberg:iceberg-spark-runtime-3.5_2.12:1.9.2 -DoutputDirectory=.
    python iceberg_tables.py iceberg-spark-runtime-3.5_2.12-1.9.2.jar

The tests read the archive, and so need neither.
"""

import datetime
import decimal
import os
import shutil
import sys
import tarfile
import tempfile
import uuid
from pathlib import Path

import pyarrow
import pyarrow.parquet
from files import BUCKET, client, fetch
from moto.server import ThreadedMotoServer
from pyiceberg import transforms, types
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.schema import Schema
from pyspark.sql import SparkSession

MERGE_ON_READ = ", ".join(f"'write.{verb}.mode' = 'merge-on-read'" for verb in ["delete", "update", "merge"])


def rows(first, last, columns):
    return f"SELECT /*+ COALESCE(1) */ {columns} FROM range({first}, {last})"


def evolved(sql):
    """Its columns are renamed, swapped, widened, dropped and added again, and it has three partition specs and position deletes."""
    sql(f"""CREATE TABLE evolved (id int, price decimal(9,2), ratio float, a string, b string, note string, at timestamp, day date, flag boolean,
                data binary, address struct<city: string, zip: int, floor: int>, stops array<struct<code: string>>, sizes array<int>, fees map<string, int>)
            PARTITIONED BY (days(at)) TBLPROPERTIES ({MERGE_ON_READ}, 'write.delete.granularity' = 'partition')""")
    values = """id, id * 1.25 - 9, CASE id WHEN 7 THEN float('nan') ELSE id / 10 END, 'a/' || id div 100, nullif('b' || id % 3, 'b0'), 'note ' || id,
        timestamp '1969-12-31 00:00:00' + make_interval(0, 0, 0, 0, 0, int(id * 30)), date '1500-02-20' + int(id), id % 2 = 0, binary('x' || id),
        {}, array(struct('s' || id)), array(id, NULL), map('k', id)"""
    sql(f"INSERT INTO evolved {rows(0, 100, values.format('if(id = 5, NULL, struct(string(id), id, 1))'))}")
    sql("DELETE FROM evolved WHERE id % 10 = 3")
    for change in [
        "ALTER COLUMN id TYPE bigint",
        "ALTER COLUMN price TYPE decimal(20,2)",
        "ALTER COLUMN ratio TYPE double",
        "RENAME COLUMN a TO c",
        "RENAME COLUMN b TO a",
        "RENAME COLUMN c TO b",
        "DROP COLUMN note",
        "ADD COLUMN note string AFTER a",
        "RENAME COLUMN address.city TO town",
        "DROP COLUMN address.floor",
        "ADD COLUMN address.floor int",
        "RENAME COLUMN stops.element.code TO stop",
        "REPLACE PARTITION FIELD at_day WITH months(at)",
        "ADD PARTITION FIELD bucket(3, id)",
    ]:
        sql(f"ALTER TABLE evolved {change}")
    values = values.format("struct(string(id), id, 2)")
    sql(f"INSERT INTO evolved {rows(100, 200, values)}")
    for change in ["DROP PARTITION FIELD at_month", "DROP PARTITION FIELD id_bucket_3", "ADD PARTITION FIELD b", "ADD PARTITION FIELD truncate(50, id)"]:
        sql(f"ALTER TABLE evolved {change}")
    sql("ALTER TABLE evolved SET TBLPROPERTIES ('write.delete.granularity' = 'file')")
    sql(f"INSERT INTO evolved {rows(200, 300, values)}")
    sql("UPDATE evolved SET note = 'changed' WHERE id IN (20, 21, 150, 250)")
    sql("DELETE FROM evolved WHERE id % 7 = 1")


def vectors(sql, table, java):
    """Version 3, with deletion vectors, position deletes from before those, several row groups, and a column with a default."""
    sql(f"""CREATE TABLE vectors (id bigint, part int) PARTITIONED BY (part)
            TBLPROPERTIES ({MERGE_ON_READ}, 'write.parquet.row-group-size-bytes' = '2000', 'write.avro.compression-codec' = 'snappy')""")
    sql(f"INSERT INTO vectors {rows(0, 3000, 'id, int(id % 2)')}")
    sql("DELETE FROM vectors WHERE id % 11 = 0")
    sql("ALTER TABLE vectors SET TBLPROPERTIES ('format-version' = '3')")
    sql("DELETE FROM vectors WHERE id % 26 = 0 OR id BETWEEN 1000 AND 1999 AND part = 0")
    default = java.expressions.Expressions.lit("EUR")
    table("vectors").updateSchema().addColumn("currency", java.types.Types.StringType.get(), default).commit()
    sql("REFRESH TABLE vectors")
    sql("INSERT INTO vectors VALUES (3000, 0, 'USD'), (3001, 0, NULL)")


def upserts(sql, table, java, gateway):
    """Equality deletes, as Flink writes them: of one partition, of all, by a NULL, and by a column that has been dropped since."""

    def delete(columns, keys, partition=None):
        target = table("upserts")
        schema = target.schema().select(columns)
        ids = gateway.new_array(gateway.jvm.int, len(columns))
        for position, column in enumerate(columns):
            ids[position] = schema.findField(column).fieldId()
        spec = target.spec()
        place = None
        if partition:
            place = java.data.GenericRecord.create(spec.partitionType())
            place.set(0, partition)
        output = target.io().newOutputFile(f"{target.location()}/data/{uuid.uuid4()}-deletes.parquet")
        factory = java.data.GenericAppenderFactory(target.schema(), spec, ids, schema, None)
        writer = factory.newEqDeleteWriter(java.encryption.EncryptedFiles.plainAsEncryptedOutput(output), java.FileFormat.PARQUET, place)
        for key in keys:
            record = java.data.GenericRecord.create(schema)
            for column, value in zip(columns, key):
                record.setField(column, value)
            writer.write(record)
        writer.close()
        target.newRowDelta().addDeletes(writer.toDeleteFile()).commit()
        sql("REFRESH TABLE upserts")

    sql("CREATE TABLE upserts (id int, code string, region string, v int) PARTITIONED BY (region)")
    sql(f"""INSERT INTO upserts {rows(0, 60, "id % 20, nullif('c' || id % 7, 'c0'), 'r' || id % 3, id")}""")
    delete(["id"], [[1], [2], [3], [4]], "r1")
    sql("INSERT INTO upserts VALUES (1, 'again', 'r1', 100), (5, NULL, 'r2', 101)")
    delete(["id", "code"], [[7, None], [8, "c1"], [9, "c1"], [14, None]], "r2")
    sql("ALTER TABLE upserts DROP PARTITION FIELD region")
    delete(["id"], [[10], [5]])
    sql("INSERT INTO upserts VALUES (10, 'again', 'r0', 102)")
    sql("ALTER TABLE upserts RENAME COLUMN id TO key")


def by_spark(lake, jar):
    settings = {
        "spark.jars": jar,
        "spark.driver.extraClassPath": jar,
        "spark.ui.enabled": "false",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "hadoop",
        "spark.sql.catalog.lake.cache-enabled": "false",
        "spark.sql.catalog.lake.warehouse": f"file:{lake}",
        "spark.sql.iceberg.vectorization.enabled": "false",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.storeAssignmentPolicy": "ansi",
        "spark.sql.parquet.outputTimestampType": "TIMESTAMP_MICROS",
        "spark.sql.parquet.datetimeRebaseModeInWrite": "CORRECTED",
    }
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    spark = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
    sql = spark.sql
    gateway = spark.sparkContext._gateway
    java = gateway.jvm.org.apache.iceberg

    def table(name):
        return java.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, f"lake.spark.{name}")

    sql("CREATE NAMESPACE lake.spark")
    sql("USE lake.spark")
    evolved(sql)
    vectors(sql, table, java)
    upserts(sql, table, java, gateway)

    # Version 1, with files that have neither field ids nor their partition's column, and with its last snapshot rolled back.
    plain = lake / "spark/migrated/plain"
    sql(rows(0, 20, "id, 'n' || id AS name, date '2024-01-01' + int(id % 2) AS day")).write.partitionBy("day").parquet(str(plain))
    sql("""CREATE TABLE migrated (id bigint, name string, day date) PARTITIONED BY (day)
           TBLPROPERTIES ('format-version' = '1', 'write.metadata.compression-codec' = 'gzip')""")
    sql(f"CALL lake.system.add_files('spark.migrated', '`parquet`.`{plain}`')")
    sql("ALTER TABLE migrated RENAME COLUMN name TO label")
    sql("INSERT INTO migrated VALUES (20, 'new', NULL)")
    kept = table("migrated").currentSnapshot().snapshotId()
    sql("DELETE FROM migrated WHERE id < 10")
    sql(f"CALL lake.system.rollback_to_snapshot('spark.migrated', {kept})")

    sql("CREATE TABLE orc TBLPROPERTIES ('write.format.default' = 'orc') AS SELECT 1 AS id")
    for name in ["evolved", "vectors", "upserts", "migrated"]:
        spark.table(name).coalesce(1).write.parquet(str(lake / "expected" / name))


def by_pyiceberg(lake):
    catalog = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse=f"file://{lake}")
    catalog.create_namespace("python")
    columns = {
        "id": types.IntegerType(),
        "tag": types.UUIDType(),
        "city": types.StringType(),
        "at": types.TimestampType(),
        "clock": types.TimeType(),
        "kg": types.DecimalType(7, 3),
    }
    schema = Schema(*(types.NestedField(number, name, ty) for number, (name, ty) in enumerate(columns.items(), 1)))
    catalog.create_table("python.empty", schema)
    # Without bounds of its columns, only its partitions can prune.
    table = catalog.create_table("python.scans", schema, properties={"write.metadata.metrics.default": "none", "write.avro.compression-codec": "zstd"})

    def append(numbers):
        start = datetime.datetime(2023, 12, 31, 22)
        values = [[n, uuid.UUID(int=n << 120).bytes, ["Århus", "Oslo", None][n % 3], start + datetime.timedelta(minutes=10 * n),
                   datetime.time(n % 24), decimal.Decimal(n - 5) / 8, n] for n in numbers]  # fmt: skip
        arrow = table.schema().as_arrow()
        table.append(pyarrow.Table.from_pylist([dict(zip(arrow.names, row)) for row in values], arrow))

    def partition_by(*fields):
        with table.update_spec() as spec:
            for field in table.spec().fields:
                spec.remove_field(field.name)
            for column, transform in fields:
                spec.add_field(column, transform)

    partition_by(("at", transforms.HourTransform()))
    append(range(20))
    with table.update_schema() as update:
        update.rename_column("city", "town").update_column("id", types.LongType()).add_column("extra", types.IntegerType())
    partition_by(("at", transforms.YearTransform()), ("town", transforms.BucketTransform(4)))
    append(range(20, 40))
    partition_by(("kg", transforms.BucketTransform(2)), ("town", transforms.TruncateTransform(2)))
    append(range(40, 60))
    table.delete("id = 3 OR id = 25")
    (lake / "expected/scans").mkdir()
    pyarrow.parquet.write_table(table.scan().to_arrow(), lake / "expected/scans/rows.parquet")


def in_bucket(lake):
    """A table whose paths are in the tests' bucket, with two rows and then five."""
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    address = f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    client(address).create_bucket(Bucket=BUCKET)
    access = {"s3.endpoint": address, "s3.region": "us-east-1", "s3.access-key-id": "id", "s3.secret-access-key": "key"}
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    catalog = SqlCatalog("bucket", uri="sqlite:///:memory:", warehouse=f"s3://{BUCKET}", **access)
    catalog.create_namespace("catalog")
    table = catalog.create_table("catalog.scans", pyarrow.schema([("id", pyarrow.int64())]))
    for ids in [[1, 2], [3, 4, 5]]:
        table.append(pyarrow.table({"id": ids}))
    fetch(address, lake)
    server.stop()


def without_owner(member):
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return None if member.name.endswith(".crc") else member


def main():
    lake = Path(tempfile.mkdtemp(prefix="lake-", dir="/tmp"))
    try:
        by_spark(lake, os.path.abspath(sys.argv[1]))
        by_pyiceberg(lake)
        in_bucket(lake)
        with tarfile.open(Path(__file__).with_name("iceberg.tar.gz"), "w:gz") as archive:
            for folder in sorted(lake.iterdir()):
                archive.add(folder, folder.name, filter=without_owner)
    finally:
        shutil.rmtree(lake)


if __name__ == "__main__":
    main()
