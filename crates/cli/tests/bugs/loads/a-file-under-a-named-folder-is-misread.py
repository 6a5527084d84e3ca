"""A file's column must agree with its folder even if that says NULL, names bytes or is inexact. No field may shift, and each partitioned export must load back.

Promise: docs/loading.md, "Columns in folders' names".
"""

import tempfile
from pathlib import Path

import rig

wrong = []


def expect(case, columns, path, content, options, wanted):
    file = Path(folder, case, path, "a.csv")
    file.parent.mkdir(parents=True)
    file.write_text(content)
    db.execute(f"CREATE EXTERNAL TABLE {case} ({columns}) LOCATION ('{case}') FORMAT 'csv' {options}")
    if (seen := rig.attempt(db, f"SELECT {case}::text FROM {case} ORDER BY 1")) != (wanted if isinstance(wanted, str) else [(it,) for it in wanted]):
        wrong.append(f"{case}: {path} with {content!r} gave {seen}, and not {wanted}")


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    expect("null_differs", "id int, v int", "v=NULL", "1,2\n", "", "55000")
    expect("null_agrees", "id int, v int", "v=NULL", "1,\n", "", ["(1,)"])
    expect("word_agrees", "id int, v text", "v=NULL", "1,NULL\n", "", ["(1,NULL)"])
    expect("bytes_differ", "id int, v bytea", "v=ab", "1,cd\n", "", "55000")
    expect("bytes_agree", "id int, v bytea", "v=ab", "1,ab\n", "", [r'(1,"\\x6162")'])
    expect("inexact_differs", "id int, v numeric(4,1)", "v=1.25", "1,7\n", "", "55000")
    expect("no_value", "id int, v int", "v=many", "1,7\n", "", "55000")

    fill, columns = "(FILL MISSING FIELDS)", "id int, day int, n int, m int"
    expect("lacking", columns, "day=3", "1,3,8\n2,5,9\n3\n", fill, "22P04")
    expect("lacking_with_a_header", columns, "day=3", "id,n,m\n1,3,8\n2,5,9\n3\n", "(HEADER FILL MISSING FIELDS)", ["(1,3,3,8)", "(2,3,5,9)", "(3,3,,)"])
    expect("short_and_differs", columns, "day=3", "1,4,8\n2,4,8\n3,3,5,9\n", fill, "55000")
    expect("with_it", columns, "day=3", "1,3,8\n2,3,5,9\n", fill, ["(1,3,8,)", "(2,3,5,9)"])
    expect("doubtful", columns, "day=3", "1,3,8\n", fill, "22P04")
    expect("at_the_end", "id int, n int, day int", "day=3", "1,3\n2\n", fill, ["(1,3,3)", "(2,,3)"])

    db.execute("""CREATE TABLE source AS SELECT id, nullif(id % 3, 0) AS "Day", id * 2 AS day, date '2025-03-01' + id % 2 AS sent FROM generate_series(1, 12) id""")
    for number, form in enumerate(["binary", "parquet", "csv", "csv, HEADER"]):
        db.execute(f"""COPY source TO 'out{number}/' (FORMAT {form}, PARTITION_BY ("Day", sent)); CREATE TABLE back{number} (LIKE source)""")
        loaded = rig.attempt(db, f"COPY back{number} FROM 'out{number}' (FORMAT {form})")
        if rig.attempt(db, f"TABLE back{number} ORDER BY id") != rig.attempt(db, "TABLE source ORDER BY id"):
            wrong.append(f"an export as {form} gave {loaded} when it was loaded back")
    db.execute("CREATE EXTERNAL TABLE lake (LIKE source) LOCATION ('out1') FORMAT 'parquet'")
    if (seen := rig.attempt(db, "SELECT id FROM lake WHERE day = 2")) != [(1,)]:
        wrong.append(f"a condition on the column that no folder names gave {seen}")
rig.verdict(bool(wrong), "\n".join(wrong) or "each file gave its rows or an error")
