"""A table is published through its root, whose replica identity is not that of its partition. Rows change several times in one transaction."""

import rig
from _subscriptions import run

TABLES = {
    "full_root": ("PRIMARY KEY", "FULL", ""),
    "keyless_root": ("NOT NULL", "DEFAULT", "ALTER TABLE {} ADD PRIMARY KEY (id)"),
    "by_index": ("PRIMARY KEY", "DEFAULT", "CREATE UNIQUE INDEX code ON {0} (code); ALTER TABLE {0} REPLICA IDENTITY USING INDEX code"),
}


def check(pair):
    for table, (root_key, identity, of_partition) in TABLES.items():
        pair.here.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, code int, status text)")
        pair.there.execute(f"""
            CREATE TABLE {table} (id int {root_key}, code int NOT NULL, status text) PARTITION BY RANGE (id);
            CREATE TABLE {table}_1 PARTITION OF {table} FOR VALUES FROM (0) TO (100);
            ALTER TABLE {table} REPLICA IDENTITY {identity}; {of_partition.format(f"{table}_1")};
            INSERT INTO {table} VALUES (1, 10, 'new'), (2, 20, 'new')""")
    pair.there.execute("CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)")
    pair.subscribe(*TABLES)
    for table in TABLES:
        pair.there.execute(f"""
            INSERT INTO {table} VALUES (3, 30), (4, 40); UPDATE {table} SET status = 'sent'; UPDATE {table} SET status = 'paid';
            DELETE FROM {table} WHERE id IN (2, 4)""")
    pair.check_equal(*TABLES)

    pair.there.execute("CREATE TABLE by_index_2 PARTITION OF by_index DEFAULT")
    pair.check(rig.attempt(pair.here, "ALTER SUBSCRIPTION s REFRESH PUBLICATION") == "0A000", "identities with nothing in common are refused")


run(check, 15, 18)
