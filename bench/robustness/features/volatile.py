"""Writers that make volatile calls, by COPY into a serial column and through cursors that stop early, and the checks of what they get."""

import itertools
import time
from typing import TYPE_CHECKING, Any

from promises.check import Verdict

if TYPE_CHECKING:
    from .clients import Write

MAX_FETCHES = 3
# A statement that makes more fails with 54000.
MAX_SET_CONFIG_CALLS = 100
RISING = "nextval rises along a COPY or an ORDER BY"
UNREPEATED = "a sequence gives no value twice"
IN_ORDER = "a cursor gives each row once and in order"
EXACT_EFFECTS = "an effect happens for exactly the rows that are read"

SCHEMA = "CREATE TABLE feature_serials (id bigserial PRIMARY KEY, amount int, line int) DISTRIBUTED BY (line)"
FIGURES = {
    "serials": "sum(amount) FROM feature_serials",
    "serials given twice": "count(*) - count(DISTINCT id + 1) FROM feature_serials",
}


def copy_serials(write: "Write") -> None:
    length = write.random.choice([10, 100, 100, 3000])
    write.effects["serials"] = length * write.number
    with write.transaction():
        write.copy("feature_serials (amount, line)", [(write.number, line) for line in range(length)])
        write.line["serials"] = [value for [value] in write.run(f"SELECT id FROM feature_serials WHERE amount = {write.number} ORDER BY line")]


def stop_a_cursor_early(write: "Write") -> None:
    how = write.choose("nextval", "setval", "set_config", "unread error")
    longest_fetch = MAX_SET_CONFIG_CALLS // MAX_FETCHES if how == "set_config" else 300
    fetches = [write.random.choice([1, 7, longest_fetch]) for _ in range(write.random.randint(1, MAX_FETCHES))]
    sequence = f"feature_cursor_{write.number}"
    calls = {
        "nextval": "nextval('feature_sequence')",
        "setval": f"setval('{sequence}', n)",
        "set_config": "set_config('feature.last_row', n::text, true)",
        "unread error": f"1 / (n - {sum(fetches) + 1})",
    }
    with write.transaction():
        if how == "setval":
            write.run(f"CREATE SEQUENCE {sequence}")
        write.run(f"DECLARE early CURSOR FOR SELECT n, {calls[how]} FROM (SELECT n FROM feature_source ORDER BY n) sorted")
        rows = []
        for count in fetches:
            rows += write.run(f"FETCH {count} FROM early").fetchall()
            time.sleep(write.random.uniform(0, 0.3))
        write.line |= {"asked_for": sum(fetches), "fetched": [n for n, _ in rows]}
        if how == "nextval":
            write.line["drawn"] = [value for _, value in rows]
        write.run("CLOSE early")
        if how == "set_config":
            write.line["last_effect"] = int(write.value("SELECT current_setting('feature.last_row')"))
        if how == "setval":
            write.line["last_effect"] = write.value(f"SELECT last_value FROM {sequence}")
            write.run(f"DROP SEQUENCE {sequence}")


# Each with its longest rest, in seconds.
WRITERS = {copy_serials: 2, stop_a_cursor_early: 0.6}


def rises(values: list[int]) -> bool:
    return all(earlier < later for earlier, later in itertools.pairwise(values))


def check(writes: list[dict[str, Any]], verdict: Verdict) -> None:
    given: set[int] = set()
    for line in writes:
        if "serials" in line:
            if not rises(line["serials"]):
                verdict.breach(RISING, line, str(line["serials"]))
            if twice := given.intersection(line["serials"]):
                verdict.breach(UNREPEATED, line, str(twice))
            given.update(line["serials"])
        if "fetched" in line:
            if line["fetched"] != list(range(1, line["asked_for"] + 1)):
                verdict.breach(IN_ORDER, line, str(line["fetched"]))
            if not rises(line.get("drawn", [])):
                verdict.breach(RISING, line, str(line["drawn"]))
            if line.get("last_effect", line["asked_for"]) != line["asked_for"]:
                verdict.breach(EXACT_EFFECTS, line, f"{line['how']} last ran for row {line['last_effect']}, and {line['asked_for']} were read")
