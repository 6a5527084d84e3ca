"""Each small statement started its round of the segments at the first, so a table that was fed in small pieces lay all on segment 0."""

import tempfile
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as k:
    c = k.connect()
    Path(folder, "rows.csv").write_text("1\n" * 10)
    c.execute("COPY (SELECT 1 AS i) TO 'rows.parquet' (FORMAT parquet)")
    loads = ["INSERT INTO r SELECT generate_series(1, 1000)", "INSERT INTO r VALUES (1)", "COPY r FROM 'rows.csv'", "COPY r FROM 'rows.parquet' (FORMAT parquet)", None]
    lopsided = {}
    for load in loads:
        c.execute("DROP TABLE IF EXISTS r; CREATE TABLE r (i int) DISTRIBUTED RANDOMLY")
        for _ in range(60):
            if load:
                c.execute(load)
            else:
                with c.cursor().copy("COPY r FROM STDIN") as copy:
                    copy.write("1\n")
        shares = [rows for (rows,) in c.execute("SELECT count(*) FROM r GROUP BY gp_segment_id")]
        if len(shares) < 3 or max(shares) > 0.75 * sum(shares):
            lopsided[load] = shares
    rig.verdict(bool(lopsided), f"rows by segment: {lopsided}")
