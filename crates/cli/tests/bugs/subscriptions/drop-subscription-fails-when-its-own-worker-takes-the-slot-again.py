"""The link to the publisher holds DROP's command back until the subscription's own worker has taken the slot again."""

import contextlib
import socket
import threading

import rig
from _subscriptions import run, wait_for

SLOT = "SELECT 1 FROM pg_replication_slots WHERE slot_name = 's'"
armed = threading.Event()


def pass_on(reader, writer, pair):
    with contextlib.suppress(OSError):
        while data := reader.recv(1 << 16):
            if b"DROP_REPLICATION_SLOT" in data and armed.is_set():
                armed.clear()
                wait_for(lambda: rig.attempt(pair.there, f"{SLOT} AND active"))
            writer.sendall(data)
    for end in reader, writer:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def serve(listener, pair):
    while True:
        near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
        far.connect(f"{pair.source.folder}/.s.PGSQL.5432")
        for ends in (near, far), (far, near):
            threading.Thread(target=pass_on, args=(*ends, pair), daemon=True).start()


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("CREATE PUBLICATION p FOR TABLE t")
    link = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=serve, args=(link, pair), daemon=True).start()
    through_link = f"host=127.0.0.1 port={link.getsockname()[1]} user=ledgerline dbname=postgres sslmode=disable"
    pair.here.execute(pair.creation(options="WITH (copy_data = false)").replace(pair.source.dsn, through_link))
    armed.set()
    pair.check(rig.attempt(pair.here, "DROP SUBSCRIPTION s") == "DROP SUBSCRIPTION", "it is dropped")
    pair.check(not armed.is_set() and not rig.attempt(pair.there, SLOT), "its slot is gone")


run(check, 15)
