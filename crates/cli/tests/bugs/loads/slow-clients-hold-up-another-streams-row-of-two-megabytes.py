"""While a coordinator has many streams open, each client that trickles a row of over 1 MiB holds up every other stream's such rows for 20 s.
Behind eight of them, a COPY of one row of 2 MiB waits for minutes. So does another role's.

Promise: docs/loading.md: "a slow client holds nobody up".
Cause: `Pieces::make_room` in crates/session/src/copy_in.rs takes the one turn before it reads from the client, once a quarter of the memory is claimed.
`Pieces::receive` gave it up only after a whole second of silence.
Control: the same COPY beside the open streams alone.
"""

import threading
import time

import rig

IDLE, SLOW = 180, 8


def open_stream():
    stream = cluster.connect(on="h0")
    stream.pgconn.exec_(b"COPY note FROM STDIN")
    stream.pgconn.nonblocking = 0
    return stream


def send(streams, data):
    for stream in streams:
        stream.pgconn.put_copy_data(data)
        stream.pgconn.flush()


def trickle():
    while not done.is_set():
        send(slow, b"x")
        time.sleep(0.1)


def load():
    try:
        with db.cursor().copy("COPY note FROM STDIN") as copy:
            copy.write(b"x" * (2 << 20) + b"\n")
    except rig.psycopg.Error as error:
        return error.sqlstate
    return "loaded"


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect(on="h0", options="-c statement_timeout=90s")
    db.execute("CREATE TABLE note (body text)")
    idle = [open_stream() for _ in range(IDLE)]
    if (control := load()) != "loaded":
        rig.undecided(f"the control gave {control}")
    slow = [open_stream() for _ in range(SLOW)]
    send(slow, b"x" * (1 << 20))
    done = threading.Event()
    threading.Thread(target=trickle, daemon=True).start()
    received = "SELECT count(*) FROM pg_stat_progress_copy WHERE bytes_processed > 500000"
    if not rig.processes.wait_for(lambda: db.execute(received).fetchone()[0] == SLOW, 60, every=0.1):
        rig.undecided("the slow rows did not arrive")
    seen = load()
    done.set()
    rig.verdict(seen != "loaded", f"the COPY gave {seen}")
