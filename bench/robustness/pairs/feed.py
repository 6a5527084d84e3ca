"""A publisher that never rests, and a client that holds the subscribed tables against what the publisher had.

Each of the publisher's transactions raises a counter. So a snapshot, a past moment or a restore says which one it shows,
and every query of it has one right answer.
"""

import threading
import time
import traceback
from collections import Counter
from random import Random

import psycopg
from harness.processes import wait_for

from .lane import RETRYABLE, STATEMENT_SECONDS, Mismatch, Run, connect, difference, execute, timestamp
from .schema import DAYS, DAYS_PER_PARTITION, STAGES, TYPES, bounds

KEYS = 2000
CATCH_UP_SECONDS = 120
ACCOUNT = "id int PRIMARY KEY, day int NOT NULL, weight grams, stage stage, note text, kilos numeric GENERATED ALWAYS AS (weight / 1000.0) STORED"
ENTRY = "account int, v int"
QUERIES = (
    "SELECT count(*), md5(string_agg(concat_ws(',', id, day, weight, stage, md5(note), kilos), ';' ORDER BY id)) FROM account",
    "SELECT account, v, count(*) FROM entry GROUP BY 1, 2",
    "SELECT stage::text, count(*), sum(kilos), min(weight), max(day) FROM account GROUP BY stage",
    "SELECT a.day, count(e.v), sum(e.v) FROM account a LEFT JOIN entry e ON e.account = a.id GROUP BY 1",
)
DISTRIBUTIONS = ("BY (id)", "BY (day)", "BY (stage)", "BY (weight)", "RANDOMLY", "REPLICATED")


class Feed:
    def __init__(self, run: Run, seed: int) -> None:
        self.run = run
        self.random = Random(f"{seed} feed")
        self.source = connect(run.reference)
        self.answers: list[list[object]] = []
        """For each value of the counter, what the queries gave."""
        self.sent: list[float] = []
        """When each value's COMMIT was sent."""
        self.seen = [(0.0, 0)]
        """When the cluster had shown which value."""
        self.subscribe()
        threading.Thread(target=self.publish, args=(Random(f"{seed} publisher"),), daemon=True).start()

    def subscribe(self) -> None:
        common = f"CREATE SCHEMA feed; SET search_path = feed; {TYPES}; CREATE TABLE counter (n int PRIMARY KEY); CREATE TABLE entry ({ENTRY})"
        self.source.execute(f"{common}; CREATE TABLE account ({ACCOUNT}); ALTER TABLE entry REPLICA IDENTITY FULL; INSERT INTO counter VALUES (0)")
        self.source.execute("CREATE PUBLICATION feed FOR TABLE counter, account, entry")
        self.note_answers()
        with connect(self.run.dsn) as db:
            db.execute(f"{common}; CREATE TABLE account ({ACCOUNT}) PARTITION BY RANGE (day) DISTRIBUTED {self.random.choice(DISTRIBUTIONS)}")
            for day in range(0, DAYS, DAYS_PER_PARTITION):
                db.execute(f"CREATE TABLE account_{day} PARTITION OF account {bounds(day)}")
            db.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{self.run.reference}' PUBLICATION feed")
        self.await_catch_up()

    def note_answers(self) -> None:
        self.answers.append([execute(self.source, query, []) for query in QUERIES])
        self.sent.append(time.time())

    def publish(self, random: Random) -> None:
        while True:
            time.sleep(random.choice((0.02, 0.1, 0.1, 1)))
            try:
                with self.source.transaction():
                    for _ in range(random.randint(1, 4)):
                        self.source.execute(change(random))
                    self.source.execute("UPDATE counter SET n = n + 1")
                    self.note_answers()
            except psycopg.OperationalError:
                return

    def connect_to(self, dsn: str) -> psycopg.Connection:
        return connect(dsn, options=f"-c search_path=feed -c statement_timeout={STATEMENT_SECONDS}s", load_balance_hosts="random")

    def check(self, what: str, db: psycopg.Connection, earliest: float, latest: float | None = None, idles: float = 0) -> int:
        """Reads one snapshot, which must be of some time between the two. Returns its counter."""
        least = max(n for moment, n in self.seen if moment <= earliest)
        with db.transaction():
            db.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            counters = [n for (n,) in db.execute("SELECT n FROM counter")]
            if len(counters) != 1 or counters[0] < least or self.sent[counters[0]] > (latest or time.time()):
                raise Mismatch(f"{what} of {timestamp(earliest)} has the counters {counters}, after {least}")
            time.sleep(idles)
            for query, expected in zip(QUERIES, self.answers[counters[0]], strict=True):
                if (found := execute(db, query, [])) != expected:
                    raise Mismatch(f"{what} with the counter {counters[0]}: {query}: {difference(found, expected)}")
        self.run.tally[f"subscribed rows in {what}"] += 1
        return counters[0]

    def check_copy(self, what: str, dsn: str, earliest: float, latest: float | None) -> None:
        try:
            with self.connect_to(dsn) as db:
                self.check(what, db, earliest, latest)
        except Mismatch as mismatch:
            self.run.report(f"wrong subscribed rows in {what}", str(mismatch))

    def start(self) -> None:
        """A promotion or a rollback may have taken the tables back, and has left no history."""
        self.seen = [(0.0, 0)]
        self.threads = [threading.Thread(target=self.work, args=(Random(self.random.random()), time.time()), daemon=True) for _ in range(2)]
        for thread in self.threads:
            thread.start()

    def work(self, random: Random, began: float) -> None:
        try:
            while not self.run.ended.wait(0.2):
                try:
                    with self.connect_to(self.run.dsn) as db:
                        self.take_turn(db, random, began)
                except psycopg.Error as error:
                    if error.sqlstate not in RETRYABLE and not (error.sqlstate == "72000" and self.run.has_filled_disk):
                        self.run.report(f"{error.sqlstate} beside the subscription", str(error))
        except Mismatch as mismatch:
            self.run.report("wrong subscribed rows", str(mismatch))
        except Exception:
            self.run.report("the subscription's reader stopped", traceback.format_exc())

    def take_turn(self, db: psycopg.Connection, random: Random, began: float) -> None:
        db.execute(f"SET ledgerline.reuse = '{random.choice(('on', 'check'))}'")
        counter = self.check("a snapshot", db, time.time(), idles=random.choice((0, 0, 0, 2)))
        self.seen.append((time.time(), counter))
        match random.randrange(12):
            case 0 | 1 if began < time.time() - 2:
                moment = random.uniform(began + 1, time.time() - 1)
                db.execute(f"SET ledgerline.as_of = '{timestamp(moment)}'")
                self.check("the past", db, moment, moment)
            case 2:
                db.execute(random.choice(("VACUUM account", "VACUUM entry", f"ALTER TABLE account SET DISTRIBUTED {random.choice(DISTRIBUTIONS)}")))

    def await_catch_up(self, may_have_stopped: bool = False) -> None:
        """The publisher drops its log at once while there is no archive, so a rollback to before then may stop the subscription."""
        goal = len(self.sent) - 1
        states: Counter[object] = Counter()

        def has_caught_up() -> bool:
            try:
                with self.connect_to(self.run.dsn) as db:
                    [(state, error)] = db.execute("SELECT state, error_message FROM pg_stat_subscription")
                    states[state, error] += 1
                    return may_have_stopped and state == "stopped" or bool(db.execute(f"SELECT FROM counter WHERE n >= {goal}").rowcount)
            except psycopg.OperationalError:
                return False

        if not wait_for(has_caught_up, CATCH_UP_SECONDS, every=0.5):
            self.run.report("the subscription does not catch up", str(states))


def change(random: Random) -> str:
    low = random.randrange(KEYS)
    high = low + random.choice((0, 5, 300))
    some = f"id BETWEEN {low} AND {high}"
    stage = random.choice(STAGES)
    rows = f"SELECT n, n % {DAYS}, n * {low} % 1000, '{stage}', md5(n::text) FROM generate_series({low}, {high}) n"
    # PostgreSQL stores so long a value apart, and leaves it out of the updates that do not change it.
    long_note = f"(SELECT string_agg(md5((n + {low})::text), '') FROM generate_series(1, 200) n)"
    choices = {
        f"INSERT INTO account {rows} ON CONFLICT (id) DO UPDATE SET weight = excluded.weight": 20,
        f"UPDATE account SET day = (day + 7) % {DAYS}, stage = '{stage}' WHERE {some}": 10,
        f"UPDATE account SET weight = weight / 2 WHERE {some}": 10,
        f"UPDATE account SET note = {long_note} WHERE id BETWEEN {low} AND {low + 9}": 5,
        f"UPDATE account a SET id = -id WHERE abs(id) BETWEEN {low} AND {high} AND NOT EXISTS (SELECT FROM account WHERE id = -a.id)": 5,
        f"DELETE FROM account WHERE abs(id) BETWEEN {low} AND {high}": 8,
        f"INSERT INTO entry SELECT n / 2 * 2, nullif(n / 2 % 5, 0) FROM generate_series({low}, {high}) n": 10,
        f"UPDATE entry SET v = (v + 1) % 5 WHERE ctid IN (SELECT ctid FROM entry WHERE account >= {low} LIMIT 7)": 10,
        f"DELETE FROM entry WHERE account BETWEEN {low} AND {high}": 10,
        "TRUNCATE entry": 1,
    }
    return random.choices(list(choices), list(choices.values()))[0]
