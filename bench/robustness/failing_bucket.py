#!/usr/bin/env python3
"""Fails each request of an export to a bucket in turn, and of a load from it, before and after the store has carried it out.

What the client is told must agree with what the bucket and the table then hold. The store is moto's, on loopback. Builds nothing.
"""

import argparse
import itertools
import logging
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))

import boto3
import psycopg
from harness.cluster import BINARY, Cluster
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ROWS = list(range(1, 3001))
OLD_ROWS = [-1]
DONE = "done"
IN_DOUBT = "08007"
# A failing store, a denial, and a file that has gone or changed.
FAILURES = {"58030", "42501", "58P01", "55000"}


@dataclass
class Failure:
    status: HTTPStatus
    is_carried_out: bool
    countdown: int
    request: str = ""


class Store:
    def __init__(self) -> None:
        self.moto = DomainDispatcherApplication(create_backend_app)
        self.failure: Failure | None = None
        self.lock = threading.Lock()
        logging.getLogger("werkzeug").disabled = True
        server = make_server("127.0.0.1", 0, self.serve, threaded=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        self.environment = {"AWS_ENDPOINT": endpoint, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
        self.client = boto3.client("s3", "us-east-1", endpoint_url=endpoint, aws_access_key_id="test", aws_secret_access_key="test")
        self.client.create_bucket(Bucket="lake")

    def serve(self, request: dict[str, Any], respond: Callable[..., Any]) -> Iterable[bytes]:
        failure = self.failure
        if not failure or not request["HTTP_USER_AGENT"].startswith("object_store"):
            return self.moto(request, respond)
        with self.lock:
            failure.countdown -= 1
            is_due = failure.countdown == 0
        if not is_due:
            return self.moto(request, respond)
        failure.request = f"{request['REQUEST_METHOD']} {request['PATH_INFO']}?{request['QUERY_STRING']}"
        if failure.is_carried_out:
            list(self.moto(request, lambda *_: None))
        respond(f"{failure.status.value} {failure.status.phrase}", [])
        return []

    @contextmanager
    def failing(self, failure: Failure) -> Iterator[None]:
        self.failure = failure
        yield
        self.failure = None

    def published(self, prefix: str) -> tuple[list[int], bool]:
        """Returns the rows that another program would read there, and whether it would find `_SUCCESS`."""
        keys = [it["Key"] for it in self.client.list_objects_v2(Bucket="lake", Prefix=prefix).get("Contents", [])]
        bodies = [self.client.get_object(Bucket="lake", Key=key)["Body"].read() for key in keys if "/_" not in key]
        return sorted(int(line) for body in bodies for line in body.split()), f"{prefix}_SUCCESS" in keys


def outcome_of(session: psycopg.Connection, sql: str) -> str:
    try:
        count = session.execute(sql).rowcount
    except psycopg.Error as error:
        return error.sqlstate or "disconnected"
    return DONE if count == len(ROWS) else f"a count of {count}"


def export_file(store: Store, session: psycopg.Connection, failure: Failure, folder: str) -> tuple[str, bool]:
    store.client.put_object(Bucket="lake", Key=f"{folder}one.csv", Body=f"{OLD_ROWS[0]}\n")
    with store.failing(failure):
        outcome = outcome_of(session, f"COPY source TO 's3://lake/{folder}one.csv' (FORMAT csv)")
    rows, _ = store.published(folder)
    allowed = {DONE: [ROWS], IN_DOUBT: [ROWS, OLD_ROWS]} | dict.fromkeys(FAILURES, [OLD_ROWS])
    return outcome, rows in allowed.get(outcome, [])


def export_folder(store: Store, session: psycopg.Connection, failure: Failure, folder: str) -> tuple[str, bool]:
    with store.failing(failure):
        outcome = outcome_of(session, f"COPY source TO 's3://lake/{folder}' (FORMAT csv)")
    rows, is_marked = store.published(folder)
    if outcome == IN_DOUBT:
        _, is_whole_or_nothing = load(session, folder, "csv")
        return outcome, is_whole_or_nothing and (rows == ROWS or not is_marked)
    return outcome, (rows, is_marked) == (ROWS, True) if outcome == DONE else outcome in FAILURES and (rows, is_marked) == ([], False)


def load(session: psycopg.Connection, folder: str, form: str) -> tuple[str, bool]:
    session.execute("TRUNCATE loaded")
    outcome = outcome_of(session, f"COPY loaded FROM 's3://lake/{folder}' (FORMAT {form})")
    rows = [n for [n] in session.execute("SELECT n FROM loaded ORDER BY n")]
    return outcome, rows == ROWS if outcome == DONE else outcome in FAILURES and not rows


def load_folder(form: str, store: Store, session: psycopg.Connection, failure: Failure, folder: str) -> tuple[str, bool]:
    session.execute(f"COPY source TO 's3://lake/{folder}' (FORMAT {form})")
    with store.failing(failure):
        return load(session, folder, form)


SCENES: dict[str, Callable[[Store, psycopg.Connection, Failure, str], tuple[str, bool]]] = {
    "export of a file": export_file,
    "export of a folder": export_folder,
    "load of CSV": partial(load_folder, "csv"),
    "load of Parquet": partial(load_folder, "parquet"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ledgerline", default=BINARY, help="the program")
    parser.add_argument("--statuses", type=int, nargs="+", default=[400, 403, 503], help="what the store answers")
    args = parser.parse_args()
    store = Store()
    tally: Counter[str] = Counter()
    folders = (f"trial-{number}/" for number in itertools.count())
    problems = 0
    with Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=store.environment, program=args.ledgerline) as cluster:
        session = cluster.connect()
        session.execute(f"CREATE TABLE source AS SELECT generate_series(1, {len(ROWS)}) AS n DISTRIBUTED BY (n); CREATE TABLE loaded (LIKE source)")
        for (name, scene), status, is_carried_out in itertools.product(SCENES.items(), args.statuses, [False, True]):
            for place in itertools.count(1):
                failure = Failure(HTTPStatus(status), is_carried_out, place)
                outcome, is_sound = scene(store, session, failure, next(folders))
                if not is_sound or not failure.request and (outcome != DONE or place == 1):
                    problems += 1
                    print(f"the {name} gave {outcome}, which disagrees with what it left: {failure}", flush=True)
                if not failure.request:
                    break
                tally[f"{name}, {status}: {outcome}"] += 1
    print(*(f"{count:6} {what}" for what, count in tally.items()), f"{tally.total()} failed requests, {problems} problems", sep="\n")
    sys.exit(problems > 0)


if __name__ == "__main__":
    main()
