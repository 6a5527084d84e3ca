"""Two or three writers take turns over keys, foreign keys, MERGE, upserts, an external table, savepoints and maintenance.
Each statement must wait where PostgreSQL's does, and end as it does, and so must the tables.

Ledgerline leads, and PostgreSQL is given each statement when it has ended there, since one that has waited "runs again as a whole".
While it waits, PostgreSQL only tries it, to tell whether it would wait too. Waiting is told by pg_blocking_pids, never by time.
A second waiter is cancelled, so that no two statements ever race. `excuse` has the differences that the documents allow.
If one of those parts the two databases, the schedule goes on in Ledgerline alone, and only INVARIANTS are checked.

SEEDS=100-199 runs other schedules, and SEEDS=7 one, whose transcript is then printed. A few show a needless wait:
a statement that has waited keeps the locks of its first run, even of rows that it then leaves alone.

Promise: docs/locks.md and docs/keys.md: keys, MERGE and ON CONFLICT "mean what they do in PostgreSQL 15".
"""

import os
import random
import select
import tempfile
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import rig
from psycopg import pq

DEFAULT_SEEDS = "0-17"
STEPS = 40
WAITS = "waits"
GAVE_WAY = "a waiter gave way, so two statements ran at once"
FAIL = "SELECT 1 / 0"
CONTENTS = "SELECT 'parent', least(id, 10), sum(code), sum(due), sum(tag) FROM parent GROUP BY 2 UNION ALL SELECT 'child', * FROM child"
# A tag is given once, to a parent as it is inserted. A child copies its parent's, and so shows whose it was.
INVARIANTS = """SELECT 'repeated id', id FROM parent GROUP BY id HAVING count(*) > 1
    UNION ALL SELECT 'repeated code', code FROM parent WHERE code IS NOT NULL GROUP BY code HAVING count(*) > 1
    UNION ALL SELECT 'orphan', id FROM child c WHERE parent IS NOT NULL AND NOT EXISTS (SELECT FROM parent p WHERE (p.id, p.tag) = (c.parent, c.tag))"""
LAYOUTS = [
    "DISTRIBUTED BY (id)",
    "DISTRIBUTED BY (code)",
    "DISTRIBUTED BY (due)",
    "DISTRIBUTED REPLICATED",
    "DISTRIBUTED BY (id) PARTITION BY RANGE (due) (START (0) END (4) EVERY (2), DEFAULT PARTITION rest)",
]
ACTIONS = ["CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION", "RESTRICT"]
ADD = "DO UPDATE SET due = parent.due + 1"
MERGE_ENDS = "WHEN MATCHED THEN UPDATE SET due = p.due + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.code, 0, {tag} + s.id)"
# Each statement has the traits by which `excuse` knows it. {a} and {b} are different ids, and {c} is a code.
WRITES = {
    "INSERT INTO parent VALUES ({a}, {c}, 0, {tag})": "",
    "INSERT INTO parent VALUES ({a}, NULL, 0, {tag})": "",
    "UPDATE parent SET due = due + 1 WHERE id = {a}": "",
    "UPDATE parent SET due = due + 1 WHERE code = {c} RETURNING id, 6 / (due - 2)": "",
    "UPDATE parent SET due = due + 1 WHERE id IN ({a}, {b}) RETURNING id, due": "",
    "UPDATE parent SET due = due - 1 WHERE id = {a}": "",
    "UPDATE parent SET due = due + 1": "whole large",
    "UPDATE parent SET due = same(due) + 1 WHERE id = {a}": "whole",
    "UPDATE parent SET id = {b} WHERE id = {a}": "rekeys",
    "UPDATE parent SET code = {c} WHERE id = {a}": "rekeys",
    "UPDATE parent p SET due = due + 1 FROM feed s WHERE p.id = s.id": "",
    "DELETE FROM parent WHERE id = {a}": "rekeys",
    "DELETE FROM parent WHERE code = {c} RETURNING id, due": "rekeys",
    "DELETE FROM parent WHERE id = {a} RETURNING same(id)": "rekeys whole",
    "WITH gone AS (DELETE FROM parent WHERE id = {a} RETURNING code) INSERT INTO parent SELECT {b}, code, 0, {tag} FROM gone": "rekeys",
    "SELECT * FROM parent WHERE id = {a} FOR UPDATE": "rekeys selects",
    "INSERT INTO parent VALUES ({a}, {c}, 0, {tag}) ON CONFLICT DO NOTHING": "upserts",
    "INSERT INTO parent VALUES ({a}, NULL, 0, {tag}) ON CONFLICT (id) DO NOTHING": "upserts",
    "INSERT INTO parent VALUES (same({a}), NULL, 0, {tag}) ON CONFLICT (id) DO NOTHING": "upserts whole",
    "INSERT INTO parent SELECT id, code, 0, {tag} + id FROM feed ON CONFLICT DO NOTHING": "upserts",
    "INSERT INTO parent VALUES ({a}, {c}, 0, {tag}) ON CONFLICT (id) " + ADD + " RETURNING *": "upserts",
    "INSERT INTO parent VALUES ({a}, {c}, 0, {tag}) ON CONFLICT (code) " + ADD: "upserts",
    "INSERT INTO parent VALUES ({a}, NULL, 0, {tag}) ON CONFLICT (id) " + ADD + " WHERE parent.due > 1": "upserts selects",
    "INSERT INTO parent VALUES ({a}, NULL, 0, {tag}) ON CONFLICT (id) DO UPDATE SET due = parent.due - 1": "upserts",
    "INSERT INTO parent VALUES ({a}, NULL, 0, {tag}) ON CONFLICT (id) DO UPDATE SET id = {b}": "upserts rekeys",
    "INSERT INTO parent VALUES ({a}, NULL, same(0), {tag}) ON CONFLICT (id) " + ADD: "upserts whole",
    "INSERT INTO parent SELECT id, NULL, 0, {tag} + id FROM feed ON CONFLICT (id) " + ADD: "upserts",
    "MERGE INTO parent p USING (VALUES ({a}, {c})) s (id, code) ON p.id = s.id " + MERGE_ENDS: "merges",
    "MERGE INTO parent p USING (VALUES ({a}, {c})) s (id, code) ON p.code = s.code " + MERGE_ENDS: "merges",
    "MERGE INTO parent p USING (VALUES ({a}, {c})) s (id, code) ON p.id + 0 = s.id " + MERGE_ENDS: "merges",
    "MERGE INTO parent p USING feed s ON p.id = s.id " + MERGE_ENDS: "merges",
    "MERGE INTO parent p USING (VALUES ({a}), ({b})) s (id) ON p.id = s.id WHEN MATCHED AND due > 0 THEN DELETE WHEN MATCHED THEN UPDATE SET due = 3": "rekeys",
    CONTENTS: "",
}
OF_CHILDREN = {
    "INSERT INTO child SELECT {tag}, id, 0, tag FROM parent WHERE id = {a}": "refers",
    "INSERT INTO child SELECT {tag} + id, id, 0, tag FROM parent WHERE id IN ({a}, {b})": "refers",
    "UPDATE child c SET parent = p.id, tag = p.tag FROM parent p WHERE c.id = {b} AND p.id = {a}": "refers",
    "UPDATE child SET due = due + 1 WHERE parent = {a}": "refers",
    "DELETE FROM child WHERE parent = {a}": "refers",
    "DELETE FROM parent WHERE id = {a}": "rekeys",
    "UPDATE parent SET id = {b} WHERE id = {a}": "rekeys",
    "INSERT INTO parent VALUES ({a}, NULL, 0, {tag})": "",
}
# In some schedules the ids from 10 are too many rows to lock, and an UPDATE patches their files.
IN_BULK = {
    "UPDATE parent SET due = due + 1 WHERE id >= 10 OR id = {a}": "whole large",
    "UPDATE parent SET due = due + 1 WHERE id <> {a} AND id <> 1{b}": "whole large",
    "UPDATE parent SET due = due + 1 WHERE id = 1{a}": "",
    "DELETE FROM parent WHERE id = 1{a}": "rekeys",
    "DELETE FROM parent WHERE id >= 20 OR id = {a}": "rekeys whole large",
}
MAINTENANCE = ["VACUUM parent", "VACUUM child", "CLUSTER parent USING parent_code_key", "CLUSTER parent USING parent_pkey"]


class Session:
    """A connection whose statement may be left waiting. An outcome is WAITS, a SQLSTATE, or a tag and its rows."""

    def __init__(self, connection, observer=None):
        self.connection = connection
        self.observer = observer
        self.pid = connection.execute("SELECT pg_backend_pid()").fetchone()[0]

    def run(self, sql):
        self.connection.pgconn.send_query(sql.encode())
        return self.outcome()

    def must(self, sql):
        if isinstance(outcome := self.run(sql), str):
            raise RuntimeError(f"{sql}: {outcome} {self.message}")
        return outcome[1]

    def outcome(self, may_wait=True):
        link = self.connection.pgconn
        last = None
        while True:
            while link.is_busy():
                link.flush()
                if select.select([link.socket], [], [], 0.05)[0]:
                    link.consume_input()
                elif may_wait and self.is_blocked():
                    return WAITS
            if (result := link.get_result()) is None:
                break
            last = result
        self.message = last.error_message.decode()
        if last.status == pq.ExecStatus.FATAL_ERROR:
            return (last.error_field(pq.DiagnosticField.SQLSTATE) or b"disconnected").decode()
        rows = [" ".join((last.get_value(r, c) or b"-").decode() for c in range(last.nfields)) for r in range(last.ntuples)]
        return last.command_status.decode(), sorted(rows)

    def is_blocked(self):
        """By a session that is not itself waiting for this one, which ends unaided. So does the cluster's own work, which is 0."""
        if not self.observer:
            return False
        blockers = self.observer.blockers_of(self.pid)
        return any(pid and self.pid not in self.observer.blockers_of(pid) for pid in blockers) and blockers == self.observer.blockers_of(self.pid)

    def blockers_of(self, pid):
        return self.connection.execute(f"SELECT pg_blocking_pids({pid})").fetchone()[0]

    def cancel(self):
        self.connection.cancel()
        outcome = self.outcome(may_wait=False)
        self.cancelled_in = self.message
        return outcome

    @property
    def state(self):
        return pq.TransactionStatus(self.connection.pgconn.transaction_status).name


@dataclass
class Writer:
    name: str
    ours: Session
    theirs: Session
    sql: str = ""
    traits: set = field(default_factory=set)
    # The traits of all the statements of its transaction, and `outdated` once another has committed a change of keys.
    earlier: set = field(default_factory=set)

    def try_in_postgres(self):
        """What its statement would do there. It must then be kept or undone."""
        self.undo = "ROLLBACK" if self.theirs.state == "IDLE" else "ROLLBACK TO trial; RELEASE trial"
        self.theirs.must("BEGIN" if self.theirs.state == "IDLE" else "SAVEPOINT trial")
        if (outcome := self.theirs.run(self.sql)) == WAITS:
            self.theirs.cancel()
        return outcome

    def end_trial(self, keep):
        self.theirs.must(self.undo if not keep else "COMMIT" if self.undo == "ROLLBACK" else "RELEASE trial")


class Differs(Exception):
    pass


class Schedule:
    def __init__(self, seed, ours, theirs):
        self.random = random.Random(seed)
        self.ours, self.theirs = ours[0], theirs[0]
        self.writers = [Writer(*it) for it in zip("ABC", ours[1:], theirs[1:], strict=True)][: self.random.choice([2, 3])]
        self.has_children = seed % 2 == 1
        self.has_bulk = seed % 3 == 2
        self.layout = LAYOUTS[seed % len(LAYOUTS)]
        self.waiter = None
        self.has_parted = False
        self.is_sorted = False
        self.transcript = []
        self.counts = Counter()

    def set_up(self):
        on_delete, on_update = self.random.choices(ACTIONS, k=2)
        self.transcript.append(f"{self.layout}; ON DELETE {on_delete} ON UPDATE {on_update}")
        refers = f"REFERENCES parent ON DELETE {on_delete} ON UPDATE {on_update}" if self.has_children else ""
        for session, layout in (self.ours, self.layout), (self.theirs, ""):
            session.must(f"""DROP TABLE IF EXISTS child, parent;
                CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, due int CHECK (due >= 0), tag int) {layout};
                CREATE TABLE child (id int PRIMARY KEY, parent int {refers}, due int, tag int);
                INSERT INTO parent VALUES (1, 3, 0, 1), (2, 2, 1, 2), (3, 1, 2, 3);
                INSERT INTO parent SELECT n, -n, 0, 0 FROM generate_series(10, 4000) n WHERE {self.has_bulk};
                INSERT INTO child SELECT id, id, 0, tag FROM parent WHERE id < 3 AND {self.has_children}""")

    def choose(self, writer):
        """The writer's next statement, and its traits."""
        luck, state, has_savepoint = self.random.random(), writer.ours.state, "savepoint" in writer.earlier
        if state == "IDLE":
            if luck < 0.5:
                return "BEGIN", "control"
            if luck < 0.7:
                return "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM child", "control repeatable"
            # A compaction waits under no pid, which could not be told: VACUUM's for a whole table's lock, and CLUSTER's for any.
            others = self.traits_beside(writer)
            if luck < 0.8 and not self.waiter and "whole" not in others:
                sql = self.random.choice(MAINTENANCE)
                return "VACUUM parent" if "locks" in others and "CLUSTER" in sql else sql, "maintains"
        elif luck < 0.2 or self.waiter and luck < 0.4:
            return "ROLLBACK" if luck < 0.03 else "COMMIT", "control"
        elif luck > 0.87:
            return "SAVEPOINT mark", "control savepoint"
        elif luck > 0.8 and has_savepoint:
            return "ROLLBACK TO mark", "control"
        statements = OF_CHILDREN if self.has_children and self.random.random() < 0.65 else WRITES
        if self.has_bulk and self.random.random() < 0.25:
            statements = IN_BULK
        sql, traits = self.random.choice(list(statements.items()))
        if "FOR UPDATE" in sql and "REPLICATED" in self.layout:
            sql, traits = (CONTENTS, "") if "repeatable" in writer.earlier else (sql, f"{traits} whole")
        a, b = self.random.sample(range(1, 6), 2)
        return sql.format(a=a, b=b, c=self.random.randint(1, 6), tag=10 * len(self.transcript)), f"{traits} locks"

    def step(self, writer, sql, traits):
        if writer.ours.state == "IDLE":
            writer.earlier = set()
        writer.sql, writer.traits = sql, set(traits.split())
        writer.earlier |= writer.traits
        waiter = self.waiter
        outcome = writer.ours.run(sql)
        resumed = WAITS
        if outcome == WAITS and waiter:
            # The waiter may be giving way to it.
            resumed = waiter.ours.outcome()
            outcome = writer.ours.outcome()
            if resumed != WAITS:
                self.part(GAVE_WAY)
        if outcome == WAITS:
            self.compare(writer, WAITS)
            if not waiter:
                self.waiter = writer
                return
            outcome = writer.ours.cancel()
        self.finish(writer, outcome)
        if waiter and resumed == WAITS:
            resumed = waiter.ours.outcome()
        if resumed != WAITS:
            self.waiter = None
            self.finish(waiter, resumed)

    def finish(self, writer, outcome):
        """Locks are released in the background. So this has the writer ask for another, which waits for that."""
        self.compare(writer, outcome)
        if writer.ours.state == "INERROR":
            writer.sql, writer.traits = "ROLLBACK TO mark" if "savepoint" in writer.earlier else "ROLLBACK", {"control"}
            self.compare(writer, writer.ours.run(writer.sql))
        if writer.ours.state == "IDLE" and writer.sql != "ROLLBACK" and not isinstance(outcome, str) and "rekeys" in writer.earlier:
            for other in self.writers:
                other.earlier.add("outdated")
        if writer.ours.state == "INTRANS":
            writer.ours.must("DELETE FROM empty WHERE n = 0")

    def part(self, why):
        self.counts[why] += not self.has_parted
        self.has_parted = True

    def compare(self, writer, ours):
        self.transcript.append(f"{writer.name}: {writer.sql} -> {ours}")
        if isinstance(ours, str) and ours not in (WAITS, "22012", "23503", "23505", "23514", "40001", "40P01", "57014"):
            raise Differs(writer.ours.message)
        if ours == "57014" and "statement timeout" in writer.ours.message:
            raise Differs("it hung, and no session was shown to block it")
        if writer.sql == "COMMIT" and "doomed" in writer.earlier and not isinstance(ours, str):
            raise Differs("it has committed a change to a row that another had changed since its snapshot")
        if writer.sql.startswith("ROLLBACK"):
            writer.earlier.discard("doomed")
        self.is_sorted |= "CLUSTER" in writer.sql
        if self.has_parted or "maintains" in writer.traits:
            return
        self.counts["waits compared" if ours == WAITS else "outcomes compared"] += 1
        if "control" in writer.traits:
            theirs = writer.theirs.run(writer.sql)
        elif ours == "57014":
            theirs = ours
        else:
            theirs = writer.try_in_postgres()
            writer.end_trial(keep=ours == theirs and not isinstance(ours, str))
        if isinstance(ours, str) and ours != WAITS:
            writer.theirs.run(FAIL)
        if ours == theirs:
            return
        if not (why := self.excuse(writer, ours, theirs)):
            raise Differs(f"PostgreSQL: {theirs}\n{'' if ours == WAITS else writer.ours.message}")
        self.transcript.append(f"   PostgreSQL: {theirs}, but {why}")
        if isinstance(ours, str) and "control" not in writer.traits:
            self.counts[why] += 1
        else:
            self.part(why)

    def traits_beside(self, writer):
        return set().union(*(it.earlier for it in self.writers if it is not writer and it.ours.state != "IDLE"))

    def excuse(self, writer, ours, theirs):
        """What docs/locks.md or docs/keys.md says that allows this difference, if anything."""
        own = writer.traits
        others = self.traits_beside(writer)
        if ours == "40P01" and self.waiter and theirs == WAITS:
            return "the newest waiter gets 40P01"
        if ours == WAITS or ours == "40P01" and self.waiter:
            if "whole" in writer.earlier | others:
                return "some statements lock the whole table"
            if "merges" in own & others:
                return "MERGEs that go by different columns wait for each other"
            if "DO NOTHING" in writer.sql and "selects" in others:
                return "a row is known by its keys, so FOR UPDATE locks those"
            if theirs == "23505":
                return "a statement that has stored few keys locks their values before it checks them"
            if self.waiter and ours == WAITS:
                return "later writers wait behind a waiter"
        if ours == "40001" and "upserts" in own and {"repeatable", "outdated"} <= writer.earlier:
            return "under REPEATABLE READ, ON CONFLICT fails if a row that it meets has been deleted since the snapshot"
        if (ours, theirs) == ("23503", "40001") and "repeatable" in writer.earlier:
            return "under REPEATABLE READ, a check goes by the latest commit"
        # The documents promise this 40001, but do not say when it comes.
        if theirs == "40001" and self.is_sorted and "repeatable" in writer.earlier and not own & {"upserts", "selects"}:
            if not isinstance(ours, str):
                writer.earlier.add("doomed")
            return "a change to a row that was sorted and changed since the snapshot gets its 40001 at COMMIT"
        if (ours, theirs) == ("23505", WAITS) and self.has_bulk and "large" in others:
            return "storing a key that a large statement has deleted fails at once"
        if (ours, theirs) == ("40001", "23505") and "repeatable" in writer.earlier and "feed" in writer.sql:
            return "a key is checked at the end of the statement, so another row's conflict comes first"
        if theirs == WAITS and "whole" in own and self.waiter and "whole" in self.waiter.traits:
            return "of two that cannot both lock a table, one goes on without locks"
        if theirs == WAITS and self.has_children and own & {"refers", "rekeys"} and others & {"refers", "rekeys"}:
            if "KEY SHARE" in writer.theirs.cancelled_in or 'relation "parent"' in writer.theirs.cancelled_in and "refers" in others:
                return "a foreign key makes nobody wait"
        return None

    def check_tables(self):
        if broken := self.ours.must(INVARIANTS):
            raise Differs(f"{broken} in {self.ours.must(CONTENTS)}")
        if not self.has_parted and (ours := self.ours.must(CONTENTS)) != (theirs := self.theirs.must(CONTENTS)):
            raise Differs(f"the tables hold {ours}, and PostgreSQL's {theirs}")

    def run(self):
        self.set_up()
        for _ in range(STEPS):
            writer = self.random.choice([it for it in self.writers if it is not self.waiter])
            self.step(writer, *self.choose(writer))
            if writer.sql == "COMMIT":
                self.check_tables()
        while open_ones := [it for it in self.writers if it is not self.waiter and it.ours.state != "IDLE"]:
            self.step(open_ones[0], "COMMIT", "control")
        if self.waiter:
            raise Differs(f"{self.waiter.name} waits, though every other transaction has ended")
        self.check_tables()

    def clean_up(self):
        if self.waiter and self.waiter.ours.state == "ACTIVE":
            self.waiter.ours.cancel()
        for writer in self.writers:
            if writer.ours.state == "ACTIVE":
                writer.ours.cancel()
            writer.ours.must("ROLLBACK")
            writer.theirs.must("ROLLBACK")


def sessions(connect):
    """An observer, and then three that it watches."""
    observer = Session(connect())
    observer.must("CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..1 LOOP END LOOP; RETURN n; END'")
    return [observer, *(Session(connect(), observer) for _ in range(3))]


first, _, last = os.environ.get("SEEDS", DEFAULT_SEEDS).partition("-")
with tempfile.TemporaryDirectory() as folder, rig.postgres() as dsn, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    ours = sessions(lambda: cluster.connect(options="-c statement_timeout=120s"))
    theirs = sessions(lambda: rig.psycopg.connect(dsn, autocommit=True))
    Path(folder, "feed").write_text("2,2\n4,4\nfive,5\n")
    ours[0].must("CREATE EXTERNAL TABLE feed (id int, code int) LOCATION ('feed') FORMAT 'csv' LOG ERRORS SEGMENT REJECT LIMIT 5")
    ours[0].must("CREATE TABLE empty (n int)")
    theirs[0].must("CREATE TABLE feed (id, code) AS VALUES (2, 2), (4, 4)")
    counts, differing = Counter(), []
    for seed in range(int(first), int(last or first) + 1):
        schedule = Schedule(seed, ours, theirs)
        try:
            schedule.run()
        except Differs as difference:
            differing.append(seed)
            schedule.transcript.append(f"DIFFERS: {difference}")
        if seed in differing or not last:
            print(f"seed {seed}", *schedule.transcript, sep="\n  ", flush=True)
        schedule.clean_up()
        counts += schedule.counts
rig.verdict(bool(differing), f"seeds that differ: {differing}; {dict(counts)}")
