"""Cloudberry's expected files are the reference for what is Greenplum's own, such as its spelling of partitions.

An expected file shows each line of the script, and after a statement its error or its rows, but no SQLSTATE or tag.
It is the record of one run. So it says nothing of a table that an earlier statement changed there and not here, or here and not there.
"""

import re
import subprocess
import time
from collections import Counter
from dataclasses import dataclass

from . import portable
from .psql import read_text, words

SAME = "same as Cloudberry's expected file: the same rows, or none"
SAME_FAILURE = "same as Cloudberry's expected file: both fail"
OTHER_ROWS = "DIFFERENT from Cloudberry's expected file: rows"
ACCEPTED = "DIFFERENT from Cloudberry's expected file: answered where it fails"
BLAMED = "DIFFERENT from Cloudberry's expected file: blames a statement that it answers"
DIVERGED = "not comparable: Greenplum's own, on a table that an earlier refusal or difference has left unlike Cloudberry's"
UNRECORDED = "not comparable: Greenplum's own, and the expected file is missing, ignores it or cannot be read"

ZONES = {None: "", " PST": "-08", " PDT": "-07"}
PARTITIONS_SUFFIX = re.compile(r"_1_prt_.*")
CHANGED_NAME = re.compile(r"(?i)\b(?:table|copy|truncate|rename\s+to|attach\s+partition|partition\s+of)\s+(?:table\s+)?(?:if\s+(?:not\s+)?exists\s+)?(?:only\s+)?(?:\w+\.)?\"?(\w+)")


@dataclass
class Expected:
    error: str = ""
    count: int | None = None
    """None if the statement shows no table of rows."""
    rows: list | None = None
    """None too if some value takes several lines."""


def expectations(script):
    """What follows each line of the script in its expected file, by the line's number. Ignored stretches are left out."""
    file = script.parent.parent / "expected" / f"{script.stem}.out"
    if not file.exists():
        return {}
    formats = ["--unchanged-line-format==", "--old-line-format=<", "--new-line-format=>"]
    edits = subprocess.run(["diff", "--text", "--minimal", "--ignore-trailing-space", *formats, script, file], stdout=subprocess.PIPE).stdout.decode()
    lines = iter(read_text(file).split("\n"))
    outputs, output, number, is_ignored, null = {}, [], 0, False, ""
    for edit in edits:
        number += edit != ">"
        if edit == ">":
            output.append(next(lines))
        elif edit == "=" and (line := next(lines)).strip():
            is_ignored = "start_ignore" in line or is_ignored and "end_ignore" not in line
            null = setting[1] if (setting := re.match(r"\\pset null '?([^']*)", line)) else null
            output = []
            if not is_ignored:
                outputs[number] = output, null
    return {number: expected for number, output in outputs.items() if (expected := parse(*output))}


def parse(lines, null):
    rule = next((position for position, line in enumerate(lines) if re.fullmatch(r"-+(?:\+-+)*", line)), None)
    end = next((position for position, line in enumerate(lines) if re.fullmatch(r"\(\d+ rows?\)", line)), None)
    # An error after the rows is that of a line which the expected file spells otherwise.
    if error := next((line for line in lines[:end] if line.startswith("ERROR:")), None):
        return None if "current transaction is aborted" in error else Expected(error=error)
    if rule is None or end is None:
        return Expected()
    count = int(lines[end].split()[0][1:])
    rows = [tuple("" if value.strip() == null else value.strip() for value in line.split(" |")) for line in lines[rule + 1 : end]]
    is_plain = len(rows) == count and all(len(row) == lines[rule].count("+") + 1 for row in rows)
    return Expected(count=count, rows=rows if is_plain else None)


def in_iso_style(text):
    """The suite is run with another DateStyle, unless a script sets its own."""

    def timestamp(found):
        month = time.strptime(found[1], "%b").tm_mon
        return f"{found[4]}-{month:02}-{found[2]} {found[3]}{ZONES[found[5]]}"

    text = re.sub(r"\b[A-Z][a-z]{2} ([A-Z][a-z]{2}) (\d\d) ([\d:.]{8,}) (\d{4})( P[SD]T)?", timestamp, text)
    return re.sub(r"(?<![\d-])(\d\d-\d\d)-(\d{4})\b", r"\2-\1", text)


def compare(expected, ours):
    """The verdict, and what to say of a difference. The order of rows is left to the comparison with PostgreSQL."""
    if ours.error or expected.error:
        verdict = ACCEPTED if not ours.error else SAME_FAILURE if expected.error else BLAMED
        return verdict, f"Ledgerline: {ours}\nCloudberry: {expected.error or 'no error'}"
    if expected.count is None:
        return (UNRECORDED if ours.tag.startswith("SELECT") and not ours.is_of_written_table else SAME), ""
    if expected.rows is None and expected.count == len(ours.rows):
        return UNRECORDED, ""
    got = Counter(tuple(in_iso_style((value or b"").decode(errors="surrogateescape").strip()) for value in row) for row in ours.rows)
    wanted = Counter(tuple(map(in_iso_style, row)) for row in expected.rows or [])
    if got == wanted and expected.count == len(ours.rows):
        return SAME, ""
    ours_only, theirs_only = (str(list(rows)[:3])[:600] for rows in (got - wanted, wanted - got))
    return OTHER_ROWS, f"Ledgerline: {len(ours.rows)} rows, with {ours_only}\nCloudberry: {expected.count} rows, with {theirs_only}"


def roots(sql):
    """The statement's words, with each of Greenplum's names for a partition cut to that of its table."""
    return {PARTITIONS_SUFFIX.sub("", word) for word in words(sql)}


def matching_names(sql, names):
    """Those that the statement's patterns may pick from a catalog."""
    starts = tuple(re.findall(r"(?:like|~)[\s(]*'[%^]?(\w+)", sql.lower()))
    return {name for name in names if name.startswith(starts) or any(start.startswith(name) for start in starts)}


def changed_names(sql):
    """The names of what a statement would make, change or drop."""
    names = [portable.defined_name(sql), (portable.written_table(sql) or "").split(".")[-1]]
    if re.match(r"(?i)(?:alter|drop|create)\s+table|truncate|copy\s[^']*\sfrom\s", sql):
        names += CHANGED_NAME.findall(sql)
    return roots(" ".join(filter(None, names)))
