"""pg_dump fails with 42P01 if another session drops a table that has a serial column while it runs, as a job does with its staging table.
In PostgreSQL the DROP waits for the dump's lock. Here a dump "is of one snapshot, and makes no writer wait" (docs/greenplum.md), and it does
read the dropped table's rows. It should end well either way.
Cause: a sequence's count is not of the snapshot, and the leader forgets it with the DROP (crates/leader/src/sequences.rs).
"""

import socket
import threading
from contextlib import suppress

import _dump
import rig

CHANGES = ["DROP TABLE staging", "TRUNCATE staging RESTART IDENTITY", "ALTER SEQUENCE staging_id_seq RESTART"]


def forward(source, target, before_the_count=lambda: None):
    with suppress(OSError):
        while data := source.recv(65536):
            if b"SELECT last_value" in data:
                before_the_count()
            target.sendall(data)


def fails_beside(cluster, change):
    """The dump goes through a relay, which makes the change just before the dump asks for the sequence's count."""
    db, outcomes = cluster.connect(options="-c statement_timeout=10s"), []
    db.execute("DROP TABLE IF EXISTS staging; CREATE TABLE staging (id serial, note text); INSERT INTO staging (note) VALUES ('a')")

    def relay():
        with listener.accept()[0] as client, socket.create_connection((db.info.host, db.info.port)) as server:
            threading.Thread(target=forward, args=(server, client), daemon=True).start()
            forward(client, server, lambda: outcomes.append(rig.attempt(db, change)))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=relay, daemon=True).start()
        dump = _dump.program("pg_dump", f"host=127.0.0.1 port={listener.getsockname()[1]} user={db.info.user} dbname={db.info.dbname} sslmode=disable")
    if not outcomes:
        rig.undecided(f"the dump never asked for the count: {dump.stderr}")
    print(f"{change}: {outcomes} {dump.stderr}")
    return dump.returncode


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    fatal = [change for change in CHANGES if fails_beside(cluster, change)]
rig.verdict(fatal, f"the dump failed beside {fatal}")
