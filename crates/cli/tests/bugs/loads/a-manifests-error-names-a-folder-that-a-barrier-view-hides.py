"""A partitioned export has a folder for each customer, and a barrier view shows each her own rows. Another customer's folder is deleted.
The reader, who may not read the external table, must not be told its name. Nor must she if a file contradicts that folder.

Promise: docs/row-security.md: "Errors quote no hidden row".
Control: the error for a bad row in the other customer's folder does not name it.
"""

import shutil
import tempfile
from pathlib import Path

import psycopg
import rig


def told():
    try:
        return str(db.execute("TABLE mine").fetchall())
    except psycopg.Error as error:
        return " ".join(filter(None, [error.sqlstate, error.diag.message_primary, error.diag.message_detail, error.diag.message_hint, error.diag.context]))


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("COPY (SELECT * FROM (VALUES (1, 'ann'), (2, 'secretcorp')) v (id, customer)) TO 'out/' (FORMAT csv, PARTITION_BY (customer))")
    db.execute("CREATE EXTERNAL TABLE bill (id int, customer text) LOCATION ('out') FORMAT 'csv'; CREATE ROLE ann")
    db.execute("CREATE VIEW mine WITH (security_barrier) AS SELECT * FROM bill WHERE customer = 'ann' OR id < 0; GRANT SELECT ON mine TO ann")
    db.execute("SET SESSION AUTHORIZATION ann")
    Path(folder, "out/customer=secretcorp/bad.csv").write_text("oops\n")
    if "secretcorp" in (control := told()):
        rig.undecided(f"a bad row told her {control}")
    Path(folder, "out/customer=secretcorp/bad.csv").write_text("3,other\n")
    contradicted = told()
    shutil.rmtree(f"{folder}/out/customer=secretcorp")
    seen = told()
    rig.verdict(any("secretcorp" in it or not it.startswith("55000") for it in (seen, contradicted)), f"she was told: {seen}\nfor a contradiction: {contradicted}\nfor a bad row: {control}")
