#!/usr/bin/env python3
"""Checks records of the close against DuckDB's answers, worked out once and kept.

`closebench.py check` asks DuckDB every query again, which at billions of rows takes far longer than the run did. The
deck depends only on `--rows`, `--draw` and `--decks`, so several machines can share the work beforehand:

    bench/benchmarks/answers.py expect --rows 2000000000 --seed 9 --draw 9 --decks 3 --unstored shipment_event --share 0/2 a.pickle
    bench/benchmarks/answers.py expect --rows 2000000000 --seed 9 --draw 9 --decks 3 --unstored shipment_event --share 1/2 b.pickle
    bench/benchmarks/answers.py check record.jsonl --expected a.pickle b.pickle --between 20 50

A query whose answer was not worked out fails the check.
"""

import argparse
import json
import math
import pickle
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from workloads import closebench


def expect(args):
    index, shares = map(int, args.share.split("/"))
    distinct = sorted({(card["name"], card["sql"]) for card in closebench.deal(args)})

    def ask(sql):
        with db.cursor() as cursor:
            return sql, cursor.execute(sql).fetchall()

    with closebench.open_duckdb(closebench.reference(args)) as db, args.answers.open("wb") as answers, ThreadPoolExecutor(args.clients) as clients:
        for answer in clients.map(ask, [sql for _, sql in distinct[index::shares]]):
            pickle.dump(answer, answers)
            answers.flush()


def read_answers(path):
    with path.open("rb") as answers:
        while answers.peek():
            yield pickle.load(answers)


def verdict(answer, expected):
    if "error" in answer:
        return f"failed ({answer['error'][:100]})"
    if "sql" not in answer:
        return "right" if answer["right"] else "WRONG"
    if answer["sql"] not in expected:
        return "UNCHECKED"
    return "right" if closebench.same_rows(expected[answer["sql"]], answer["rows"], answer["ordered"]) else "WRONG"


def check(args):
    expected = dict(pair for path in args.expected for pair in read_answers(path))
    answers = [json.loads(line) for line in args.record.open()]
    waits, trouble, ends = defaultdict(list), Counter(), []
    for answer in answers:
        if (outcome := verdict(answer, expected)) != "right":
            trouble[f"{outcome}: {answer['name']}"] += 1
        elif "sql" in answer:
            ends.append(answer["ended"])
            for group in [answer["class"], "all"] + [f"  {answer['name']}"] * args.by_query:
                waits[group].append(answer["ended"] - answer["began"])
        else:
            waits[f"books: {answer['name']}"].append(answer["ended"] - answer["began"])

    print(f"{'seconds':26}{'n':>6}{'p50':>9}{'p95':>9}{'p99':>9}{'max':>9}")
    for group, times in sorted(waits.items()):
        times.sort()
        print(f"{group:26}{len(times):6}" + "".join(f"{times[math.ceil(p * len(times)) - 1]:9.3f}" for p in (0.5, 0.95, 0.99, 1)))
    for what, times in trouble.items():
        print(f"x{times} {what}")
    print(f"{trouble.total()} not right, {sum(a['retries'] for a in answers)} retries")
    for start, end in args.between:
        print(f"from {start} to {end} s: {sum(start <= t < end for t in ends) * 3600 / (end - start):.0f} an hour")
    seconds = max(a["ended"] for a in answers if "sql" in a)
    print(f"{len(ends) * 3600 / seconds:.0f} correct queries/hour, in {seconds:.1f} s")
    return 1 if trouble else 0


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
commands = parser.add_subparsers(required=True)
expecting = commands.add_parser("expect", help="takes its options from closebench.py")
for option, default in {"--rows": 1_000_000, "--seed": 1, "--draw": 1, "--decks": 10, "--clients": 1}.items():
    expecting.add_argument(option, type=int, default=default)
expecting.add_argument("--workload", type=Path, default=Path(closebench.__file__).with_name("kestrel"))
expecting.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "closebench")
expecting.add_argument("--unstored", metavar="TABLE")
expecting.add_argument("--only", default="")
expecting.add_argument("--each-once", action="store_true")
expecting.add_argument("--share", default="0/1", metavar="K/N", help="work out every Nth query, from the Kth")
expecting.add_argument("answers", type=Path)
expecting.set_defaults(run=expect)
checking = commands.add_parser("check", help="exits with 1 unless every answer is right")
checking.add_argument("record", type=Path)
checking.add_argument("--expected", type=Path, nargs="+", required=True)
checking.add_argument("--between", type=float, nargs=2, action="append", default=[], metavar="SECOND", help="also the rate then")
checking.add_argument("--by-query", action="store_true")
checking.set_defaults(run=check)
arguments = parser.parse_args()
sys.exit(arguments.run(arguments))
