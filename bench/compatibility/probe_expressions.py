#!/usr/bin/env python3
"""Compares the answers to thousands of scalar expressions with a real PostgreSQL's.

    probe_expressions.py --reference POSTGRES_DSN --dsn DSN     values as text, result types and SQLSTATEs
    probe_expressions.py --reference POSTGRES_DSN --program EXE a program that reads one query a line, and prints
                                                                its value or ERROR; values only

Each template in expressions.txt is filled with awkward values of the kinds that it names.
"""
import argparse
import collections
import datetime
import decimal
import itertools
import math
import pathlib
import random
import re
import subprocess

import psycopg

REFUSALS = {"0A000", "42883", "42601", "42704", "54000", "53200"}
TOO_LONG = "value overflows numeric format"


def probes(path, per_template, seed):
    """A line `kind = a | b` gives values, with a cast if it reads `kind: type = ...`. Other lines are templates."""
    kinds, draw = {}, random.Random(seed)
    for line in path.read_text().splitlines():
        if definition := re.match(r"(\w+)(?:: ([^=]+))? = (.*)", line):
            kind, type_name, values = definition.groups()
            values = [v for value in values.split(" | ") for v in kinds.get(value.strip("{}") if value[0] == "{" else None, [value])]
            kinds.setdefault(kind, []).extend(f"CAST({v} AS {type_name})" if type_name else v for v in values)
        elif line and not line.startswith("#"):
            parts = re.split(r"\{([a-z_]\w*)\}", line)
            pools = [kinds[part] if i % 2 else [part] for i, part in enumerate(parts)]
            if math.prod(map(len, pools)) <= per_template:
                fillings = itertools.product(*pools)
            else:
                fillings = ([draw.choice(pool) for pool in pools] for _ in range(per_template))
            yield from ((line, expression) for expression in dict.fromkeys(map("".join, fillings)))


Answer = collections.namedtuple("Answer", "value type error message", defaults=[None] * 4)


def ask(connection, expression):
    result = connection.pgconn.exec_(f"SELECT {expression}".encode())
    if result.status != psycopg.pq.ExecStatus.TUPLES_OK:
        field = lambda name: (result.error_field(name) or b"lost").decode()
        return Answer(error=field(psycopg.pq.DiagnosticField.SQLSTATE), message=field(psycopg.pq.DiagnosticField.MESSAGE_PRIMARY))
    value = result.get_value(0, 0)
    return Answer("NULL" if value is None else value.decode(), result.ftype(0))


def meaning(text):
    """Forgets how a value is spelled."""
    text = {"t": "true", "f": "false", "Infinity": "inf", "-Infinity": "-inf"}.get(text, text).removeprefix("\\x")
    units = re.findall(r"(-?[\d.]+) (year|mon|day|hour|min|sec)", text)
    clock = re.search(r"(?:^| )([+-]?)(\d+):(\d\d):([\d.]+)$", text)
    if duration := re.fullmatch(r"(-?)P(?:0D|T([\d.]+)S)", text):
        days, seconds = divmod(decimal.Decimal(duration[1] + (duration[2] or "0")), 86400)
        return 0, days, seconds
    for parse in decimal.Decimal, datetime.datetime.fromisoformat:
        try:
            value = parse(text)
            if isinstance(value, datetime.datetime):
                return value.replace(tzinfo=value.tzinfo or datetime.timezone.utc)
            return value if value == value else "NaN"
        except (ValueError, decimal.InvalidOperation):
            pass
    if not units and not clock:
        return text.removeprefix("+")
    total = collections.defaultdict(decimal.Decimal, {unit: decimal.Decimal(count) for count, unit in units})
    seconds = total["hour"] * 3600 + total["min"] * 60 + total["sec"]
    if clock:
        seconds += int(clock[1] + "1") * (int(clock[2]) * 3600 + int(clock[3]) * 60 + decimal.Decimal(clock[4]))
    return total["year"] * 12 + total["mon"], total["day"], seconds


def verdict(expected, actual):
    if expected.error and actual.error:
        return "agree" if actual.error in (expected.error, "ERROR") else "other error"
    if actual.error:
        return "refuse" if actual.error in REFUSALS | {"ERROR"} or actual.message == TOO_LONG else "wrong error"
    if expected.error:
        return "missed error"
    # A program prints nothing for NULL.
    if expected.value == actual.value or actual == Answer("") and expected.value == "NULL":
        return "agree" if actual.type in (expected.type, None) else "other type"
    a, b = meaning(expected.value), meaning(actual.value)
    if a == b:
        return "other spelling"
    if all(isinstance(x, decimal.Decimal) and x.is_finite() for x in (a, b)) and abs(a - b) <= max(abs(a), 1) / 10**15:
        return "past 15 digits"
    return "other value"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--reference", required=True)
    parser.add_argument("--dsn")
    parser.add_argument("--program")
    parser.add_argument("--zone", default="UTC")
    parser.add_argument("--per-template", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--show", type=int, default=2, help="examples of each disagreement, for each template")
    args = parser.parse_args()

    def answers(dsn):
        with psycopg.connect(dsn, autocommit=True) as connection:
            connection.execute(f"SET TimeZone = '{args.zone}'")
            return [ask(connection, expression) for _, expression in cases]

    cases = list(probes(pathlib.Path(__file__).with_name("expressions.txt"), args.per_template, args.seed))
    if args.program:
        queries = "".join(f"SELECT {expression}\n" for _, expression in cases)
        lines = subprocess.run([args.program], input=queries, capture_output=True, text=True).stdout.split("\n")
        assert len(lines) >= len(cases), "the program stopped early"
        actual = [Answer(error="ERROR") if line.startswith("ERROR") else Answer(line) for line in lines]
    else:
        actual = answers(args.dsn)

    counts, shown = collections.Counter(), collections.Counter()
    for (template, expression), expected, got in zip(cases, answers(args.reference), actual):
        outcome = verdict(expected, got)
        counts[outcome] += 1
        shown[template, outcome] += 1
        if outcome != "agree" and shown[template, outcome] <= args.show:
            spell = lambda answer: f"{answer.error} {answer.message}"[:70] if answer.error else f"{answer.value[:60]!r}:{answer.type}"
            print(f"{outcome}: {expression} -> {spell(got)}, not {spell(expected)}")
    print(len(cases), "expressions:", dict(counts.most_common()))


if __name__ == "__main__":
    main()
