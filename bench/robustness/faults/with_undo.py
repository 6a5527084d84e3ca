"""A trial in which a further client reads, clones and drops the past while the faults are dealt.

The moments are judged as restores are, against what the other clients sent and saw. Each is read again after the last
fault, when every copy that was lost has been rebuilt, and must then be the same.
"""

import argparse
import json
import threading
import time
from datetime import UTC, datetime
from random import Random

import psycopg
from features import check as features
from features import work
from promises import books
from promises import check as promises
from promises.check import Verdict
from promises.clients import now
from restores.check import History
from restores.clients import Line

from .rig import Rig
from .trial import conclude
from .with_features import record_and_judge

# The repertoire's faults that leave every disk with room, so that no moment may be given up.
FAULTS = ["kill_process", "pause_process", "kill_host", "pause_host", "cut_host", "crash_in_commit", "lose_disk_after_commit", "kill_everything", "flurry"]
# A statement that meets a fault may fail in these ways.
INTERRUPTIONS = {None, "40001", "57P01", "57P03", "57014", "08007"}
PAUSE = 1.5
MAX_REREAD = 60
NAMED_ONE_IN = 4
JOURNAL = "SELECT count(*), coalesce(sum(line), 0)::bigint, coalesce(sum(serial), 0)::bigint FROM "

READABLE = "every moment that is kept can be read"
UNCHANGING = "a moment always reads the same"
SAME_ROWS = "a clone, and the same table after DROP and UNDROP, have the rows of their moment"


class Historian(threading.Thread):
    def __init__(self, dsn: str, seed: str) -> None:
        super().__init__(daemon=True)
        self.dsn = dsn
        self.random = Random(f"{seed} undo")
        self.stopping = threading.Event()
        self.moments: list[Line] = []
        self.lines: list[Line] = []

    def connect(self) -> psycopg.Connection:
        return psycopg.connect(self.dsn, autocommit=True, connect_timeout=2, tcp_user_timeout=5000, keepalives_idle=2, options="-c statement_timeout=30s")

    def run(self) -> None:
        while not self.stopping.wait(PAUSE):
            try:
                with self.connect() as connection:
                    self.take_turn(connection)
            except psycopg.Error as error:
                if error.sqlstate not in INTERRUPTIONS:
                    self.lines.append({"client": "historian", "began": now(), "failure": f"{error.sqlstate}: {error}"})

    def take_turn(self, connection: psycopg.Connection) -> None:
        # The other clients' tables are made one after another.
        if not self.moments and not connection.execute("SELECT FROM pg_tables WHERE tablename = 'feature_marks'").rowcount:
            self.stopping.wait(PAUSE)
            return
        earliest = now()
        if self.random.randrange(NAMED_ONE_IN):
            moment = datetime.now(UTC).isoformat(" ")
        else:
            moment = f"snapshot {len(self.moments)} {self.random.getrandbits(32):x}x"
            connection.execute("SELECT ledgerline.keep_snapshot(%s)", [moment])
        self.moments.append({"client": f"as of {moment}", "moment": moment, "earliest": earliest, "latest": now()})
        if len(self.moments) > 3:
            self.read(connection, self.random.choice(self.moments[2:-1]))

    def read(self, connection: psycopg.Connection, moment: Line) -> None:
        line = moment | {"began": now()}
        connection.execute("SELECT set_config('ledgerline.as_of', %s, false)", [moment["moment"]])
        line["promises"] = sorted([table, *map(int, figures)] for table, *figures in connection.execute(books.EVERYTHING))
        line["features"] = sorted(map(list, connection.execute(work.EVERYTHING)))
        line["journals"] = connection.execute(JOURNAL + "audit_journal").fetchall()
        connection.execute("RESET ledgerline.as_of")
        self.lines.append(line)
        twin = f"twin_{len(self.lines)}"
        connection.execute(f"CREATE TABLE {twin} CLONE audit_journal FOR SYSTEM_TIME AS OF %s", [moment["moment"]])
        line["twin"] = twin
        line["journals"] += connection.execute(JOURNAL + twin).fetchall()
        connection.execute(f"DROP TABLE {twin}")

    def look_back(self) -> None:
        """Nothing may fail now."""
        self.stopping.set()
        self.join()
        try:
            with self.connect() as connection:
                for line in [line for line in self.lines if "twin" in line]:
                    if not connection.execute("SELECT FROM pg_tables WHERE tablename = %s", [line["twin"]]).rowcount:
                        connection.execute(f"UNDROP TABLE {line['twin']}")
                    line["journals"] += connection.execute(JOURNAL + line["twin"]).fetchall()
                moments = self.moments[2:]
                for moment in self.random.sample(moments, min(MAX_REREAD, len(moments))):
                    self.read(connection, moment)
        except psycopg.Error as error:
            self.lines.append({"client": "historian", "began": now(), "failure": f"after the last fault, {error.sqlstate}: {error}"})


def judge(reads: list[Line], record: list[Line], feature_record: list[Line]) -> Verdict:
    verdict = Verdict()
    writes = promises.Writes(record)
    history = History(record, writes.bit_of, lambda read: promises.transactions_seen(read, writes, Verdict()))
    feature_history = History(feature_record, lambda write: features.bits(write["steps"]), features.transactions_seen)
    first_reads: dict[str, Line] = {}
    for read in reads:
        if "failure" in read:
            verdict.breach(READABLE, read, read["failure"])
            continue
        verdict.tally["reads of the past"] += 1
        verdict.tally["tables cloned, dropped and brought back"] += len(read["journals"]) > 2
        history.check(read, promises.transactions_seen(read | {"rows": read["promises"]}, writes, verdict), verdict)
        of_features = read | {"rows": read["features"]}
        feature_history.check(read, features.transactions_seen(of_features), verdict)
        features.check_figures([feature_history.reads[0], of_features], feature_history.writes, verdict)
        first = first_reads.setdefault(read["moment"], read)
        if any(first[part] != read[part] for part in ["promises", "features"]):
            verdict.breach(UNCHANGING, read, "it differs from the first read")
        if len(set(map(tuple, read["journals"]))) > 1:
            verdict.breach(SAME_ROWS, read, str(read["journals"]))
    return verdict


def run(args: argparse.Namespace, folder: str, seed: str, plan: list[list[str]]) -> None:
    rig = Rig(args.ledgerline, folder, segments_per_host=args.segments_per_host, has_load_folder=True)
    historian = Historian(rig.dsn, seed)
    historian.start()
    recording, feature_clients, faults, problems, tally = record_and_judge(rig, seed, plan)
    began = time.monotonic()
    historian.look_back()
    tally["seconds spent reading the past again"] = round(time.monotonic() - began)
    (rig.folder / "undo.jsonl").write_text("".join(json.dumps(line) + "\n" for line in historian.lines))
    verdict = judge(historian.lines, recording.lines, feature_clients.lines)
    if not verdict.tally["reads of the past"]:
        problems.append("no moment was read")
    conclude(rig, recording, faults, problems + verdict.problems() + rig.stop(), tally + verdict.tally)
