"""Shows that each check of `check.py` can fail, by doctoring the record of a sound run in one way at a time.

    python bench/robustness/faults --features --keep FOLDER && python bench/robustness/features FOLDER/cluster-0
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from promises.check import code_of, is_acknowledged

from features import volatile
from features.check import PROMISES, judge


def first(record, condition):
    return next(filter(condition, record))


def having(record, key):
    return first(record, lambda line: key in line and "error" not in line)


def last_row(record, name):
    return first(record[-1]["rows"], lambda row: row[0] == name)


def committed(record, kind):
    return first(record, lambda line: line.get("kind") == kind and is_acknowledged(line))


def miscount(name):
    def doctor(record):
        last_row(record, name)[1] += 1

    return doctor


def go_back(record):
    record[-1]["rows"] = record[0]["rows"]


def fail(line, code):
    line.update(tag=None, error={"code": code, "message": "doctored"})


def fail_after_an_export(record, kind, cause):
    message = f"the transaction failed after it had exported files\nDETAIL:  It failed with: doctored ({cause}).\n"
    line = first(record, lambda line: line.get("kind") == kind and "commit_sent" in line and line.get("how") != "COPY")
    del line["commit_sent"]
    line.update(tag=None, error={"code": "08007", "message": message})


def read_of_an_export(record):
    return first(record, lambda line: line.get("was_published") and "loaded" in line)


def miss_an_export(record):
    read_of_an_export(record).update(error={"code": "58P01", "message": "no file in the load folder matches"})


def refuse_a_free_key(record):
    first(record, lambda line: code_of(line) == "23505").update(keys=[1, 2])


def refuse_a_sound_reference(record):
    first(record, lambda line: code_of(line) == "23503").update(refers_to=0)


DOCTORS = [
    *((promise, miscount(name)) for name, promise in PROMISES.items()),
    ("a transaction is seen whole, and once", miscount("marks")),
    ("an acknowledged commit is in every later read", go_back),
    ("what one read has seen is in every later read", go_back),
    ("what was rolled back is never seen", lambda record: fail(committed(record, "upsert"), "40001")),
    ("nothing is seen before its COMMIT", lambda record: committed(record, "upsert").update(commit_sent=record[-1]["ended"] + 1)),
    ("a procedure commits in order", lambda record: committed(record, "call_procedure")["steps"][0].update(number=1_000_000)),
    ("a sequence gives no value twice", lambda record: having(record, "drawn")["drawn"].extend(having(record[::-1], "drawn")["drawn"])),
    (volatile.UNREPEATED, lambda record: having(record, "serials").update(serials=having(record[::-1], "serials")["serials"])),
    (volatile.RISING, lambda record: having(record, "serials")["serials"].reverse()),
    (volatile.RISING, lambda record: having(record, "fetched").update(drawn=[-1, -2])),
    (volatile.IN_ORDER, lambda record: having(record, "fetched")["fetched"].pop()),
    (volatile.EXACT_EFFECTS, lambda record: having(record, "last_effect").update(last_effect=0)),
    ("each row is exported and loaded once", lambda record: having(record, "loaded")["loaded"].reverse()),
    ("each row is exported and loaded once", lambda record: read_of_an_export(record).update(loaded=[1, 1, 1])),
    ("errors have the contract's SQLSTATEs", miss_an_export),
    ("an imported snapshot is the exported one", lambda record: having(record, "imported_rows").update(imported_rows=record[-1]["rows"])),
    ("a key is refused only if another writer has committed it", refuse_a_free_key),
    ("a reference is refused only if its key has been deleted", refuse_a_sound_reference),
    ("errors have the contract's SQLSTATEs", lambda record: fail(committed(record, "delete_parent"), "23503")),
    ("errors have the contract's SQLSTATEs", lambda record: fail(committed(record, "upsert"), "23505")),
    ("errors have the contract's SQLSTATEs", lambda record: fail(committed(record, "upsert"), "58030")),
    ("errors have the contract's SQLSTATEs", lambda record: fail_after_an_export(record, "upsert", "40001")),
    ("errors have the contract's SQLSTATEs", lambda record: fail_after_an_export(record, "export_and_load", "40P01")),
    ("readers and idle sessions notice nothing unless their coordinator is hit", lambda record: fail(record[0], "40001")),
    ("no statement hangs on a coordinator that is well", lambda record: record[0].update(gave_up=True)),
    ("service resumes in time", list.pop),
]


def lines(name):
    return [json.loads(line) for line in Path(sys.argv[1], name).read_text().splitlines()]


if problems := judge(lines("features.jsonl"), lines("faults.jsonl")).problems():
    sys.exit("\n".join(["The record is not sound as it is:", *problems]))
missed = 0
for promise, doctor in DOCTORS:
    doctor(record := lines("features.jsonl"))
    is_caught = promise in judge(record, lines("faults.jsonl")).breaches
    missed += not is_caught
    print("caught:" if is_caught else "MISSED:", promise)
sys.exit(f"{missed} of {len(DOCTORS)} were missed" if missed else 0)
