#!/usr/bin/env python3
"""Runs PostgreSQL's or Cloudberry's regression SQL on Ledgerline and on PostgreSQL 15, and compares every answer.

    regress.py CHECKOUT [CHECKOUT ...] [--only join window] [--log outcomes.jsonl]

It prints each difference and then the count of each verdict, and exits with 1 if any verdict is DIFFERENT. The statements that
regression/differences.txt lists, each under its reason, are counted apart and may differ.
regression/comparison.py has the rules. Expected files are used only for what is Greenplum's own (regression/cloudberry.py).

The suites hold shell commands, programs and C functions. None is run: backslash commands are only read, only the
kinds of statement in regression/portable.py are sent, and PostgreSQL is used by a role without privileges.
The exception is the two files that test rights: see regression/rights.py.
"""

import argparse
import copy
import json
import multiprocessing
import sys
import textwrap
from collections import Counter
from contextlib import closing
from functools import cache
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import servers
from regression import cloudberry, portable, psql, rights
from regression.client import Client
from regression.comparison import BROKEN, Outcome, Pair

PORTS_PER_CLUSTER = 100
DIFFERENCES = Path(__file__).with_name("regression") / "differences.txt"
TIMEOUT = "Ledgerline: 57014 canceling statement due to statement timeout"


@cache
def setup_statements(suite):
    files = [suite / "sql/test_setup.sql", suite / "sql/olap_setup.sql"]
    return [statement for file in files if file.exists() for statement in psql.statements(file, suite)]


def prerequisites(statements, suite):
    """The statements of the suite's setup files that make and fill the tables that a file uses but does not make."""
    needed = set().union(*(psql.words(statement.sql) for statement in statements))
    needed -= {portable.defined_name(statement.sql) for statement in statements}
    chosen = []
    for statement in reversed(setup_statements(suite)):
        if (portable.written_table(statement.sql) or "").lower() in needed:
            needed |= psql.words(statement.sql)
            chosen.append(statement)
    return chosen[::-1]


def empty_databases(our_dsn, superuser_dsn):
    with closing(Client(our_dsn, 60)) as ours:
        system = "nspname LIKE 'pg\\_%' OR nspname IN ('information_schema', 'ledgerline')"
        for (schema,) in ours.require(f"SELECT quote_ident(nspname) FROM pg_namespace WHERE NOT ({system})").rows:
            ours.require(f"DROP SCHEMA {schema.decode()} CASCADE")
        ours.require("CREATE SCHEMA public")
    with closing(Client(superuser_dsn, 60)) as theirs:
        theirs.require("DROP DATABASE IF EXISTS ledgerline WITH (FORCE)")
        theirs.require("CREATE DATABASE ledgerline OWNER ledgerline STRATEGY file_copy")
    # PostgreSQL gets a new `public` too, and stores its tables by an access method that has the name of Ledgerline's.
    with closing(Client(f"{superuser_dsn} dbname=ledgerline", 60)) as theirs:
        theirs.require("DROP SCHEMA public; CREATE SCHEMA public AUTHORIZATION ledgerline")
        theirs.require("CREATE ACCESS METHOD columnar TYPE TABLE HANDLER heap_tableam_handler")
        theirs.require("ALTER DATABASE ledgerline SET default_table_access_method = columnar")


def run_file(file, our_dsn, superuser_dsn, timeout):
    """Yields each statement with its outcome. A lost connection ends the file."""
    suite = file.parent.parent
    statements = list(psql.statements(file, suite))
    statement = psql.Statement(0, "(emptying the databases)")
    try:
        empty_databases(our_dsn, superuser_dsn)
        their_dsn = f"{superuser_dsn} user=ledgerline dbname=ledgerline"
        tests_rights = file.stem in rights.FILES and not is_cloudberrys(file)
        rights.set_superuser(superuser_dsn, tests_rights)
        with closing(Client(our_dsn, timeout)) as ours, closing(Client(their_dsn, timeout)) as theirs:
            pair = Pair(ours, theirs, is_cloudberrys(file), tests_rights)
            for client in (ours, theirs) if tests_rights else ():
                client.require("GRANT ALL ON SCHEMA public TO PUBLIC")
            for statement in prerequisites(statements, suite):
                pair.run(statement)
            theirs.require("ANALYZE")
            expected = cloudberry.expectations(file) if is_cloudberrys(file) else {}
            for statement in statements:
                yield statement, pair.run(statement, expected.get(statement.last_line))
        if tests_rights:
            rights.drop_roles(our_dsn)
            rights.drop_roles(their_dsn)
    except ConnectionError as error:
        yield statement, Outcome(BROKEN, f"The rest of the file was not run. {error}")


def work(args, index, files, results):
    """Runs files on a cluster and a PostgreSQL of its own, until none is left."""
    args = copy.copy(args)
    args.port = str(int(args.port) + index * PORTS_PER_CLUSTER)
    try:
        with servers.ledgerline(args) as cluster, servers.postgres() as superuser_dsn:
            with closing(Client(superuser_dsn, 60)) as superuser:
                superuser.require("CREATE ROLE ledgerline LOGIN")
            for file in iter(files.get, None):
                outcomes = run_file(file, cluster.dsn, superuser_dsn, args.timeout)
                results.put([record(f"{name_of(file)}:{statement.line}", statement.sql, outcome) for statement, outcome in outcomes])
            faults = cluster.panics() + ["a process died"] * cluster.has_lost_a_process()
            results.put([record(f"cluster {index}", "", Outcome(BROKEN, fault)) for fault in faults])
    except Exception as error:
        results.put([record(f"cluster {index}", "", Outcome(BROKEN, f"The runner failed: {error!r}"))])
        raise
    finally:
        results.put(None)


def is_cloudberrys(file):
    return file.with_name("olap_setup.sql").exists()


def name_of(file):
    """Both suites have most of the files."""
    return f"{'cloudberry' if is_cloudberrys(file) else 'postgresql'}/{file.name}"


def listed_differences():
    """Each statement's place, with the verdict that it may have."""
    listed = {}
    for line in DIFFERENCES.read_text().splitlines():
        if line and not line.startswith("#"):
            places, verdict = line.split(" ", 1)
            file, lines = places.split(":")
            listed |= {f"{file}:{number}": verdict for number in lines.split(",")}
    return listed


def is_listed(statement, listed):
    """The list may excuse a timeout, but never a crash, a hang or an internal error, which have the same verdict."""
    if statement["verdict"].startswith(BROKEN) and not statement["detail"].startswith(TIMEOUT):
        return False
    return listed.get(statement["place"]) == statement["verdict"]


def record(place, sql, outcome):
    return {"place": place, "verdict": outcome.heading(), "sql": sql, "detail": outcome.detail}


def is_difference(verdict):
    return verdict.startswith("DIFFERENT")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("checkouts", nargs="+", type=Path, help="folders that hold src/test/regress")
    parser.add_argument("--only", nargs="+", help="names of files, without .sql")
    parser.add_argument("--jobs", type=int, default=8, help="clusters to run at once")
    parser.add_argument("--timeout", type=int, default=20, help="seconds for each statement")
    parser.add_argument("--log", default="/dev/null", help="a file for every statement's outcome, as lines of JSON")
    parser.add_argument("--ledgerline", default=servers.RELEASE_BUILD, help="the program")
    parser.add_argument("--port", default="9432")
    parser.set_defaults(hosts="3", segments_per_host="1", dir=None, secure=False)
    args = parser.parse_args()

    chosen = [file for checkout in args.checkouts for file in checkout.resolve().glob("src/test/regress/sql/*.sql")]
    chosen = [file for file in chosen if not args.only or file.stem in args.only]
    if not chosen:
        parser.error("no file of src/test/regress/sql was found")
    files = multiprocessing.Queue()
    results = multiprocessing.Queue()
    jobs = min(args.jobs, len(chosen))
    for file in sorted(chosen, key=lambda file: -file.stat().st_size) + [None] * jobs:
        files.put(file)
    for index in range(jobs):
        multiprocessing.Process(target=work, args=(args, index, files, results)).start()

    counts = Counter()
    listed = listed_differences()
    with open(args.log, "w") as log:
        for _ in range(jobs):
            for records in iter(results.get, None):
                for each in records:
                    if is_listed(each, listed):
                        each["verdict"] = f"listed, with its reason: {each['verdict']}"
                    counts[each["verdict"]] += 1
                    print(json.dumps(each), file=log)
                    if is_difference(each["verdict"]):
                        text = textwrap.indent(f"{each['sql'][:2000]}\n{each['detail']}", "    ")
                        print(f"{each['place']}: {each['verdict']}\n{text}".encode(errors="replace").decode(), flush=True)
                log.flush()
    print(f"\n{counts.total()} statements in {len(chosen)} files")
    for verdict, count in sorted(counts.items()):
        print(f"{count:8} {verdict}")
    sys.exit(any(map(is_difference, counts)))


if __name__ == "__main__":
    main()
