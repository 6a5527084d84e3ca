"""A trial in which further clients change policies, and make and drop databases, while the faults are dealt.

Policy number n shows only the row whose id is n. So each read tells which policy it obeyed, and any other row is a leak.
"""

import argparse
import json
import threading
from collections.abc import Callable

import psycopg
from promises.check import Verdict
from promises.clients import now
from restores.clients import Line

from .rig import Rig
from .trial import conclude
from .with_features import record_and_judge
from .with_undo import INTERRUPTIONS

PAUSE = 0.3
ROWS = 50_000
READS_PER_TRANSACTION = 4
READS = ["SELECT id FROM guarded", *(f"SELECT id FROM {it} FOR SYSTEM_TIME AS OF 'before any policy'" for it in ("guarded", "report"))]
TABLE = "CREATE TABLE guarded AS SELECT id, current_database()::text AS secret FROM generate_series(0, {}) id"
# A session of the database may outlive its client, while its host is cut off or paused.
IN_USE = "55006"

CURRENT = "a read obeys the last policy that was acknowledged, or a later one"
HIDDEN = "a column that is not granted is never read"
LASTING = "a database is there, whole, from its acknowledged CREATE until its DROP, and not after an acknowledged one"
CLEAN = "a statement fails only in a way that a fault explains"


class Governor:
    def __init__(self, dsn: str) -> None:
        self.dsn = dsn
        self.lines: list[Line] = []
        self.policies = 0
        self.databases = 0
        self.stopping = threading.Event()
        with self.connect("ledgerline") as connection:
            connection.execute("CREATE ROLE clerk; CREATE DATABASE vault")
        with self.connect("vault") as connection:
            connection.execute(TABLE.format(ROWS))
            connection.execute("CREATE VIEW report AS SELECT id FROM guarded; GRANT SELECT ON report TO clerk")
            connection.execute("SELECT ledgerline.keep_snapshot('before any policy')")
            connection.execute("ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON guarded USING (id = 0)")
            connection.execute("GRANT SELECT (id) ON guarded TO clerk")
        turns = [self.change_policy, self.read, self.read, self.make_and_drop]
        self.threads = [threading.Thread(target=self.repeat, args=[turn], daemon=True) for turn in turns]
        for thread in self.threads:
            thread.start()

    def connect(self, database: str) -> psycopg.Connection:
        options = "-c statement_timeout=30s"
        return psycopg.connect(self.dsn, dbname=database, autocommit=True, connect_timeout=2, tcp_user_timeout=5000, keepalives_idle=2, options=options)

    def repeat(self, turn: Callable[[], None]) -> None:
        while not self.stopping.wait(PAUSE):
            try:
                turn()
            except psycopg.Error as error:
                if error.sqlstate not in INTERRUPTIONS | {IN_USE}:
                    self.note("failure", text=f"{turn.__name__}, {error.sqlstate}: {error}")

    def note(self, client: str, **facts: object) -> Line:
        line = {"client": client, "began": now(), **facts}
        self.lines.append(line)
        return line

    def change_policy(self) -> None:
        with self.connect("vault") as connection:
            self.policies += 1
            line = self.note("policy", number=self.policies)
            connection.execute(f"DROP POLICY one ON guarded; CREATE POLICY one ON guarded USING (id = {self.policies})")
            line["ended"] = now()

    def read(self) -> None:
        with self.connect("vault") as connection:
            connection.execute("SET ROLE clerk; BEGIN ISOLATION LEVEL REPEATABLE READ")
            for number in range(READS_PER_TRANSACTION):
                line = self.note("read")
                line["ids"] = [row[0] for row in connection.execute(READS[number % len(READS)], prepare=True)]
                line["ended"] = now()
                self.stopping.wait(PAUSE)
            try:
                connection.execute("SELECT secret FROM guarded")
                self.note("leak")
            except psycopg.errors.InsufficientPrivilege:
                connection.execute("ROLLBACK")

    def make_and_drop(self) -> None:
        self.databases += 1
        name = f"branch_{self.databases}"
        steps = [("created", "ledgerline", f"CREATE DATABASE {name}"), ("filled", name, TABLE.format(99))]
        if self.databases % 3:
            steps.append(("dropped", "ledgerline", f"DROP DATABASE {name} WITH (FORCE)"))
        for step, database, sql in steps:
            with self.connect(database) as connection:
                line = self.note(step, database=name)
                connection.execute(sql)
                line["ended"] = now()

    def stop(self) -> dict[str, bool]:
        """Returns the databases that are left, each with whether it has its rows."""
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        with self.connect("ledgerline") as connection:
            names = [name for (name,) in connection.execute("SELECT datname FROM pg_database WHERE datname ~ '^branch'")]
        return {name: self.is_filled(name) for name in names}

    def is_filled(self, database: str) -> bool:
        with self.connect(database) as connection:
            if not connection.execute("SELECT FROM pg_tables WHERE tablename = 'guarded'").rowcount:
                return False
            return connection.execute("SELECT secret, count(*) FROM guarded GROUP BY 1").fetchall() == [(database, 100)]


def judge(lines: list[Line], left: dict[str, bool]) -> Verdict:
    verdict = Verdict()
    policies = [line for line in lines if line["client"] == "policy"]
    perhaps_dropped = {line["database"] for line in lines if line["client"] == "dropped"}
    for line in lines:
        match line["client"], "ended" in line:
            case "failure", _:
                verdict.breach(CLEAN, line, line["text"])
            case "leak", _:
                verdict.breach(HIDDEN, line, "it was read")
            case "read", True:
                verdict.tally["reads under a changing policy"] += 1
                oldest = max((it["number"] for it in policies if it.get("ended", line["began"]) < line["began"]), default=0)
                newest = max((it["number"] for it in policies if it["began"] <= line["ended"]), default=0)
                if len(line["ids"]) != 1 or not oldest <= line["ids"][0] <= newest:
                    verdict.breach(CURRENT, line, f"it gave {line['ids'][:5]}, and not one of {oldest} to {newest}")
            case "dropped", True:
                verdict.tally["databases dropped"] += 1
                if line["database"] in left:
                    verdict.breach(LASTING, line, f"{line['database']} is still there")
            case "created" | "filled" as step, True if line["database"] not in perhaps_dropped:
                verdict.tally[f"databases {step} and kept"] += 1
                if line["database"] not in left or step == "filled" and not left[line["database"]]:
                    verdict.breach(LASTING, line, f"{line['database']} is gone, or lacks its rows")
    return verdict


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True)
    governor = Governor(rig.dsn)
    recording, _, faults, problems, tally = record_and_judge(rig, seed, plan)
    left = governor.stop()
    (rig.folder / "policies.jsonl").write_text("".join(json.dumps(line) + "\n" for line in governor.lines))
    verdict = judge(governor.lines, left)
    if not verdict.tally["reads under a changing policy"] or not verdict.tally["databases dropped"]:
        problems.append("no policy was read, or no database dropped")
    conclude(rig, recording, faults, problems + verdict.problems() + rig.stop(), tally + verdict.tally)
