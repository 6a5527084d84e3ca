"""Shows that each check of `check.py` can fail, by doctoring a restore of a sound run in one way at a time.

    python bench/robustness/faults --archive --keep FOLDER && python bench/robustness/restores FOLDER/cluster-0
"""

import json
import sys
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
sys.path.append(str(Path(__file__).resolve().parents[2]))

from features.check import PROMISES, transactions_seen, undone_steps
from features.work import MARK_LINES

from restores import check
from restores.clients import Line


def lines(name: str) -> list[Line]:
    return [json.loads(line) for line in Path(sys.argv[1], name).read_text().splitlines()]


def miscounted(rows: list[list[Any]], name: str, column: int) -> list[list[Any]]:
    return [[*row[:column], row[column] + 1, *row[column + 1 :]] if row[0] == name else row for row in rows]


def with_transactions(rows: list[list[Any]], transactions: int) -> list[list[Any]]:
    marks = [["marks", MARK_LINES, number, number] for number in range(transactions.bit_length()) if transactions >> number & 1]
    return [*marks, *(row for row in rows if row[0] != "marks")]


def changes(restore: Line, feature_record: list[Line]) -> list[tuple[str, Line]]:
    """Each promise, with fields that would break it."""
    rows = restore["features"]
    restored = transactions_seen({"rows": rows})
    undone = next(step["number"] for line in feature_record if line["op"] == "write" for step in undone_steps(line))
    return [
        (check.RESTORABLE, {"failure": "doctored"}),
        (check.COMPLETE, {"earliest": feature_record[-1]["ended"]}),
        (check.NOT_LATE, {"latest": feature_record[0]["ended"]}),
        (check.ONLY_COMMITS, {"features": with_transactions(rows, restored | 1 << undone)}),
        (check.ONE_SNAPSHOT, {"features": with_transactions(rows, restored & restored - 1)}),
        (check.SEQUENCES_GO_ON, {"sequences": {"drawn": {"stored": 0, "next": 1}}}),
        (check.SEQUENCES_GO_ON, {"sequences": {"serials": {"stored": 1 << 60, "next": 1 << 60}}}),
        (check.KEYS_HOLD, {"probes": [1, *restore["probes"][1:]]}),
        ("a transaction is seen whole or not at all", {"promises": miscounted(restore["promises"], "accounts", 2)}),
        *((promise, {"features": miscounted(rows, name, 1)}) for name, promise in PROMISES.items()),
    ]


def main() -> None:
    restores = sorted(lines("restores.jsonl"), key=lambda restore: restore["latest"])
    record = lines("record.jsonl")
    feature_record = lines("features.jsonl")
    if problems := check.judge(restores, record, feature_record).problems():
        sys.exit("\n".join(["The record is not sound as it is:", *problems]))
    restore = restores[len(restores) // 2]
    doctored = changes(restore, feature_record)
    missed = 0
    for promise, fields in doctored:
        is_caught = promise in check.judge([restore | fields], record, feature_record).breaches
        missed += not is_caught
        print("caught:" if is_caught else "MISSED:", promise)
    sys.exit(f"{missed} of {len(doctored)} were missed" if missed else 0)


if __name__ == "__main__":
    main()
