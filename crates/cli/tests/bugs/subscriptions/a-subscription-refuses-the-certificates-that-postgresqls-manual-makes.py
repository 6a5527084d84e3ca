"""A publisher's certificate is made as in PostgreSQL's manual: self-signed or of X.509 version 1, with the host in its common name. CREATE SUBSCRIPTION must take and refuse what libpq does."""

import subprocess
from pathlib import Path

import psycopg
import rig
from _subscriptions import run

KEY = "-nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256"
RSA = "-nodes -newkey rsa:2048"
NOT_AN_AUTHORITY = "-addext basicConstraints=critical,CA:FALSE"
ONLY_ELSEWHERE = "-addext 'nameConstraints=critical,permitted;DNS:example.org'"


def root(options=""):
    return f"openssl req -new -x509 {KEY} -subj /CN=root -keyout root.key -out root.crt {options}"


def signed(host="localhost", extension=None, options="", by="", key=KEY):
    request = f"openssl req -new {key} -subj /CN={host} -keyout server.key -out server.csr"
    sign = f"openssl x509 -req -in server.csr -CA root.crt -CAkey root.key -CAcreateserial -out server.crt {options}"
    return f"{root(by)}; {request}; echo {extension} > ext; {sign} {'-extfile ext' * bool(extension)}"


def self_signed(host="localhost", key=KEY):
    return f"openssl req -new -x509 {key} -subj /CN={host} -keyout server.key -out server.crt; cp server.crt root.crt"


# Each has the commands, and whether `verify-ca` and `verify-full` take the certificate.
CASES = [
    (signed("other", "subjectAltName=DNS:localhost"), True, True),
    (self_signed(key=RSA), True, True),
    (signed(key=RSA), True, True),
    (signed(), True, True),
    (signed(extension="basicConstraints=CA:FALSE"), True, True),
    (self_signed("other"), True, False),
    (signed("other"), True, False),
    (signed(extension="subjectAltName=DNS:other"), True, False),
    (f"{self_signed()}; openssl req -new -x509 {KEY} -subj /CN=localhost -keyout root.key -out root.crt", False, False),
    (f"{signed()}; {root()}", False, False),
    (signed(options="-days -1"), False, False),
    (f"{signed(options='-days -1')}; cp server.crt root.crt", False, False),
    (signed(by=f"-config /dev/null {NOT_AN_AUTHORITY}"), False, False),
    (signed("db.example.net", by=ONLY_ELSEWHERE), False, False),
    # libpq takes these, since it holds only a name with a dot to the constraints.
    (signed(by=ONLY_ELSEWHERE), None, False),
    (signed(extension="basicConstraints=CA:FALSE", by=ONLY_ELSEWHERE), None, False),
]


def check(pair):
    data = Path(pair.source.folder, "data")

    def serve(commands, rule):
        subprocess.run(f"set -e; {commands}; chown --reference=. server.*; chmod 600 server.key", shell=True, cwd=data, check=True, capture_output=True)
        (data / "pg_hba.conf").write_text(f"local all all trust\n{rule} all feed all scram-sha-256\n")
        pair.source.run("pg_ctl", "stop", "-m", "fast")
        pair.source.start()

    def check_takes(commands, mode, is_taken, is_as_libpq=True):
        conninfo = f"host=localhost port=5432 dbname=postgres user=feed password=x sslmode={mode} sslrootcert={data}/root.crt"
        try:
            psycopg.connect(conninfo).close()
            theirs = True
        except psycopg.OperationalError:
            theirs = False
        pair.check(theirs == is_taken or not is_as_libpq, f"libpq agrees under {mode} about {commands}")
        outcome = rig.attempt(pair.here, f"CREATE SUBSCRIPTION s CONNECTION '{conninfo}' PUBLICATION p WITH (enabled = false, create_slot = false, slot_name = NONE)")
        pair.check((outcome == "CREATE SUBSCRIPTION") == is_taken and outcome[:2] in ("CR", "08", "28"), f"{mode} rightly gives {outcome} for {commands}")
        pair.here.execute("DROP SUBSCRIPTION IF EXISTS s")

    pair.there.execute("CREATE ROLE feed LOGIN REPLICATION PASSWORD 'x'; CREATE PUBLICATION p")
    pair.source.options += " -c ssl=on -c listen_addresses=localhost"
    for commands, by_authority, in_full in CASES:
        serve(commands, "hostssl")
        if by_authority is not None:
            check_takes(commands, "verify-ca", by_authority)
        check_takes(commands, "verify-full", in_full, by_authority is not None)
    serve(signed(), "hostnossl")
    for mode in "prefer", "require", "verify-full":
        check_takes("hostnossl", mode, mode == "prefer")


rig.need_own_network()
run(check, 15)
