"""A trial in which a further client defines schemas, and changes rows by ctids that it read earlier, while the faults are dealt.

Afterwards the audit is checked against the catalog and against what that client was told.
"""

import argparse
import json
import threading
from random import Random

import psycopg
from promises.check import Verdict
from promises.clients import now
from restores.clients import Line

from .rig import Rig
from .trial import conclude
from .with_features import record_and_judge
from .with_undo import INTERRUPTIONS

PAUSE = 0.2
AUDITED = "each committed definition is in the audit once, or its client was warned"
TRUE_OUTCOME = "the audit gives no false outcome"
SAME_ROW = "a ctid never names another row"


class Definer(threading.Thread):
    def __init__(self, dsn: str, seed: str) -> None:
        super().__init__(daemon=True)
        self.dsn = dsn
        self.random = Random(f"{seed} audit")
        self.stopping = threading.Event()
        self.lines: list[Line] = []
        self.places: dict[str, int] = {}
        self.verdict = Verdict()

    def run(self) -> None:
        while not self.stopping.wait(PAUSE):
            line: Line = {"client": "definer", "began": now(), "schema": f"audited_{len(self.lines)}"}
            self.lines.append(line)
            try:
                with psycopg.connect(self.dsn, autocommit=True, connect_timeout=2, tcp_user_timeout=5000, keepalives_idle=2, load_balance_hosts="random") as it:
                    self.take_turn(it, line)
            except psycopg.Error as error:
                if error.sqlstate not in INTERRUPTIONS:
                    self.verdict.breach("a fault gives only a retryable error", line, f"{error.sqlstate}: {error}")

    def take_turn(self, connection: psycopg.Connection, line: Line) -> None:
        connection.add_notice_handler(lambda notice: line.update(warned=True) if "the audit" in str(notice.message_primary) else None)
        connection.execute(f"CREATE SCHEMA {line['schema']}")
        line["confirmed"] = True
        connection.execute("CREATE TABLE IF NOT EXISTS placed (id int)")
        connection.execute(f"INSERT INTO placed VALUES ({len(self.lines)})")
        for place, found in connection.execute("SELECT ctid::text, id FROM placed"):
            self.verdict.tally["ctids compared"] += 1
            if self.places.setdefault(place, found) != found:
                self.verdict.breach(SAME_ROW, line, f"{place} was {self.places[place]}, and is {found}")
        place = self.random.choice(list(self.places)[-50:])
        if connection.execute("DELETE FROM placed WHERE ctid = %s RETURNING id", [place]).fetchall() not in ([], [(self.places[place],)]):
            self.verdict.breach(SAME_ROW, line, f"{place} deleted another row")

    def judge(self) -> Verdict:
        self.stopping.set()
        self.join()
        with psycopg.connect(self.dsn, autocommit=True) as connection:
            schemas = {name for (name,) in connection.execute("SELECT nspname FROM pg_namespace")}
            audit = connection.execute("SELECT objects[1], outcome FROM gp_audit_log WHERE command = 'CREATE SCHEMA'").fetchall()
        for line in self.lines:
            outcomes = [outcome for name, outcome in audit if name == line["schema"]]
            exists = line["schema"] in schemas
            self.verdict.tally["definitions committed"] += exists
            self.verdict.tally["definitions with a warning"] += "warned" in line
            if len(outcomes) > 1 or exists and not outcomes and "warned" not in line:
                self.verdict.breach(AUDITED, line, str(outcomes))
            if ("failed" if exists else "succeeded") in outcomes:
                self.verdict.breach(TRUE_OUTCOME, line, str(outcomes))
        return self.verdict


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True)
    definer = Definer(rig.dsn, seed)
    definer.start()
    recording, _, faults, problems, tally = record_and_judge(rig, seed, plan)
    verdict = definer.judge()
    (rig.folder / "audit.jsonl").write_text("".join(json.dumps(line) + "\n" for line in definer.lines))
    if not verdict.tally["definitions committed"]:
        problems.append("nothing was defined")
    conclude(rig, recording, faults, problems + verdict.problems() + rig.stop(), tally + verdict.tally)
