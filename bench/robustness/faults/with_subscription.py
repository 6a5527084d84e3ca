"""A trial in which the cluster also follows a PostgreSQL under pgbench and bulk updates, which crashes now and then.

The balances must add up in every snapshot, no snapshot may go back, and the tables must be equal at the end.
"""

import argparse
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

import psycopg
from harness import bank
from harness.machines import CLIENT_ADDRESS
from harness.postgres import Server, server

from .rig import Rig, wait_for
from .trial import conclude
from .with_features import record_and_judge

CATCH_UP_SECONDS = 60


class Traffic:
    """Writes and crashes the source, and reads the cluster, until it is stopped."""

    def __init__(self, source: Server, dsn: str, random: Random) -> None:
        self.source, self.dsn, self.random = source, dsn, random
        self.problems: list[str] = []
        self.tally: Counter[str] = Counter()
        self.transactions = 0
        self.ending = threading.Event()
        work = [(self.transfer, 0.1), (self.update_in_bulk, 3), (self.crash, 30), (self.read, 0.5)]
        self.threads = [threading.Thread(target=self.repeat, args=each) for each in work]
        for thread in self.threads:
            thread.start()

    def repeat(self, work: Callable[[], None], interval: float) -> None:
        while not self.ending.wait(self.random.uniform(0, 2 * interval)):
            try:
                work()
            except Exception as error:
                self.problems.append(f"beside the subscription: {error!r}")

    def transfer(self) -> None:
        self.source.pgbench("-n", "-c", 2, "-R", 100, "-T", 2)

    def update_in_bulk(self) -> None:
        self.source.pgbench("-n", "-t", 1, script=bank.bulk_update(100_000, 5000))

    def crash(self) -> None:
        self.source.crash()
        self.source.start()
        self.tally["crashes of the publisher"] += 1

    def read(self) -> None:
        with suppress(psycopg.OperationalError), psycopg.connect(self.dsn, autocommit=True, connect_timeout=2, tcp_user_timeout=5000) as connection:
            [(transactions, *sums)] = connection.execute(bank.BOOKS)
            if len(set(sums)) > 1 or transactions < self.transactions:
                self.problems.append(f"after {self.transactions} of the publisher's transactions, a snapshot had {transactions} and the sums {sums}")
            self.tally["snapshots of a subscription"] += transactions != self.transactions
            self.transactions = transactions

    def stop(self) -> None:
        self.ending.set()
        for thread in self.threads:
            thread.join()


def has_caught_up(source: Server, dsn: str) -> bool:
    with suppress(psycopg.OperationalError):
        return bank.digests(dsn) == bank.digests(source.dsn)
    return False


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True)
    access = Path(folder, "publisher_hba.conf")
    access.write_text("local all all trust\nhost all all 10.9.0.0/24 trust\n")
    with server("wal_level=logical", f"listen_addresses={CLIENT_ADDRESS}", f"hba_file={access}") as source:
        bank.subscribe(source, rig.dsn, 1, f"host={CLIENT_ADDRESS} user=ledgerline dbname=postgres")
        traffic = Traffic(source, rig.dsn, Random(f"{seed} subscription"))
        try:
            recording, _, faults, problems, tally = record_and_judge(rig, seed, plan)
        finally:
            traffic.stop()
        if not wait_for(lambda: has_caught_up(source, rig.dsn), CATCH_UP_SECONDS, every=1):
            with psycopg.connect(rig.dsn) as connection:
                problems.append(f"the subscribed tables differ: {connection.execute('SELECT * FROM pg_stat_subscription').fetchall()}")
    if traffic.tally["snapshots of a subscription"] < 2:
        problems.append("the subscription was not seen to advance")
    conclude(rig, recording, faults, problems + traffic.problems + rig.stop(), tally + traffic.tally)
