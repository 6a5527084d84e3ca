"""libpq against a cluster with TLS and passwords. Arguments: its DSN, its secrets, and another cluster's secrets."""

import sys
import threading
from contextlib import contextmanager
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict

DSN, OURS, THEIRS = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3])
PORTS = conninfo_to_dict(DSN)["port"].split(",")
VERIFIED = {"sslmode": "verify-full", "sslrootcert": str(OURS / "ca.crt"), "password": (OURS / "password").read_text().strip()}
ENDLESS = "SELECT count(*) FROM generate_series(1, 1000000000000) i WHERE i % 7 = 8"


def connect(**changes):
    return psycopg.connect(DSN, autocommit=True, **VERIFIED | changes)


@contextmanager
def raises(kind, words):
    try:
        yield
    except kind as error:
        assert words in str(error), error
    else:
        raise AssertionError(f"expected {words}")


def rows_go_in_and_come_out_whole(via):
    with connect(**via) as connection, connection.cursor() as cursor:
        assert connection.pgconn.ssl_in_use
        rows = [(n, "x" * (n % 300)) for n in range(50_000)] + [(50_000, "y" * 3_000_000)]
        cursor.execute("CREATE TEMP TABLE t (n int, s text) DISTRIBUTED BY (n)")
        with cursor.copy("COPY t FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        assert cursor.execute("SELECT * FROM t ORDER BY n").fetchall() == rows


def a_cancel_works_in_the_clear_and_encrypted(via):
    with connect(**via) as connection:
        for cancel in connection.cancel, connection.cancel_safe:
            stopped = threading.Event()

            def keep_cancelling():
                while not stopped.wait(0.2):
                    cancel()

            canceller = threading.Thread(target=keep_cancelling)
            canceller.start()
            with raises(psycopg.errors.QueryCanceled, "user request"):
                connection.execute(ENDLESS)
            stopped.set()
            canceller.join()


def whatever_is_wrong_is_refused(via):
    for changes, complaint in [
        ({"sslmode": "disable"}, "requires SSL"),
        ({"sslrootcert": str(THEIRS / "ca.crt")}, "certificate verify failed"),
        ({"host": "elsewhere.example", "hostaddr": "127.0.0.1"}, "does not match host name"),
        ({"password": "guess"}, "password authentication failed"),
    ]:
        with raises(psycopg.OperationalError, complaint):
            connect(**via | changes)


# One of these is the leader, and the other two pass their clients on to it.
for port in PORTS:
    for check in rows_go_in_and_come_out_whole, a_cancel_works_in_the_clear_and_encrypted, whatever_is_wrong_is_refused:
        check({"host": "127.0.0.1", "port": port})
    assert connect(host="127.0.0.1", port=port, sslnegotiation="direct").execute("SELECT 1").fetchall() == [(1,)]
    connect(host="warehouse.example", hostaddr="127.0.0.1", port=port, ssl_max_protocol_version="TLSv1.2").close()
# Nothing listens at the first address.
connect(host="127.0.0.2,localhost", port=f"{PORTS[0]},{PORTS[1]}").close()
connect().close()
