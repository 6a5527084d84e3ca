"""Holds a record of `clients` against the promises. As in `promises/check.py`, a set of transactions is a number, and faults are listed alike."""

import itertools
import re
from collections import Counter

from promises.check import AFTERMATH, ROLLED_BACK, Timeline, Verdict, check_errors, check_rollbacks, loses_locks, code_of, is_acknowledged

from . import row_locks, volatile, work

# What a figure that is off would breach.
PROMISES = {
    "keys": "a write of keys is all or nothing",
    "keys held twice": "no key is held twice",
    "codes": "a write of keys is all or nothing",
    "codes held twice": "no key is held twice",
    "lasting children": "a cascade deletes only the rows of its own keys",
    "orphans": "every foreign key refers to a row",
    "counters": "MERGE and ON CONFLICT lose and double nothing",
    "counters held twice": "no key is held twice",
    "batches": "a driver's batch stores just the rows that it counts",
    "batches held twice": "no key is held twice",
    "tickets": "a write that draws from a sequence is all or nothing",
    "tickets given twice": "a sequence gives no value twice",
    "serials": "a COPY into a serial column is all or nothing",
    "serials given twice": "a sequence gives no value twice",
    "parts": "a change of partitions loses and doubles no row",
    "partitions": "a change of partitions is all or nothing",
    "altered": "an ALTER loses and doubles no write",
    "altered rows": "an ALTER loses and doubles no write",
    "called": "each transaction of a procedure is all or nothing",
    "undone, yet there": "what a procedure undoes is gone, and no handler catches a failure",
    "view": "a REFRESH is all or nothing",
    "raises": "a change of a resource group is all or nothing",
    "raises that the group lacks": "a change of a resource group is all or nothing",
    "turns": "a write under an advisory lock is all or nothing",
    "turns taken twice": "two holders of an advisory lock never both commit",
    **row_locks.PROMISES,
}
NO_SUCH_SNAPSHOT = {"22023", "42704"}
IO_ERROR = "58030"
NOT_YET_PUBLISHED = re.compile(r"58P01 no file in|55000 (hosts .* do not see the same|file .* is part of an incomplete export)")
FAILED_AFTER_EXPORT = re.compile(r"the transaction failed after it had exported files\nDETAIL:  It failed with: (.*) \((\w{5})\)\.\n")


def bits(steps):
    return sum(1 << step["number"] for step in steps)


def undone_steps(write):
    """An error says nothing of what a procedure had committed before it."""
    if "commit_sent" not in write or write.get("tag") == "ROLLBACK":
        return write["steps"]
    is_refused = not is_acknowledged(write) and code_of(write) in {*ROLLED_BACK, work.DUPLICATE, work.DEADLOCK, work.NO_PARENT}
    return write["steps"][-1:] * is_refused


def transactions_seen(read):
    return sum((2 << last) - (1 << first) for name, _, first, last in read["rows"] if name == "marks")


def check_figures(reads, writes, verdict):
    effects = {step["number"]: step["effects"] for write in writes for step in write["steps"]}
    expected, before = Counter({name: figure for name, figure, *_ in reads[0]["rows"]}), 0
    for read in reads:
        seen = transactions_seen(read)
        changed, before = seen ^ before, seen
        while changed:
            number = changed.bit_length() - 1
            changed ^= 1 << number
            (expected.update if seen >> number & 1 else expected.subtract)(effects.get(number, {}))
        for name, figure, first, _ in read["rows"]:
            if name == "marks" and figure != work.MARK_LINES:
                verdict.breach("a transaction is seen whole, and once", read, f"{first} has {figure} lines")
            elif name != "marks" and figure != expected[name]:
                verdict.breach(PROMISES[name], read, f"'{name}' is {figure}, against {expected[name]}")


def check_snapshots(reads, writes, verdict):
    acknowledged = Timeline((write["ended"], bits(write["steps"])) for write in writes if is_acknowledged(write))
    sent = Timeline((write["commit_sent"], bits(write["steps"])) for write in writes if "commit_sent" in write)
    shown = Timeline((read["ended"], transactions_seen(read)) for read in reads)
    undone = sum(bits(undone_steps(write)) for write in writes)
    pairs = [(earlier["number"], later["number"]) for write in writes for earlier, later in itertools.pairwise(write["steps"])]
    for read in reads:
        seen = transactions_seen(read)
        for promise, wrong in {
            "an acknowledged commit is in every later read": acknowledged.before(read["began"]) & ~seen,
            "what one read has seen is in every later read": shown.before(read["began"]) & ~seen,
            "what was rolled back is never seen": seen & undone,
            "nothing is seen before its COMMIT": seen & ~sent.before(read["ended"]),
            "a procedure commits in order": sum(1 << later for earlier, later in pairs if seen >> later & 1 > seen >> earlier & 1),
        }.items():
            if wrong:
                verdict.breach(promise, read, f"{wrong.bit_count()} transactions, such as {wrong.bit_length() - 1}")


def check_answers(record, writes, committed, verdict):
    claims = [write for write in writes if "keys" in write and committed & bits(write["steps"])]
    drawn = Counter(value for write in writes for value in write.get("drawn", []))
    verdict.tally["values drawn"] = drawn.total()
    for line in record:
        if twice := [value for value in line.get("drawn", []) if drawn[value] > 1]:
            verdict.breach("a sequence gives no value twice", line, str(twice))
        if line.get("loaded") not in (None, [work.SOURCE_ROWS, work.SOURCE_ROWS, work.SOURCE_ROWS * (work.SOURCE_ROWS + 1) // 2]):
            verdict.breach("each row is exported and loaded once", line, str(line["loaded"]))
        if "imported_rows" in line and line["imported_rows"] != line["exported_rows"]:
            verdict.breach("an imported snapshot is the exported one", line, line["snapshot"])
        if "keys" in line and code_of(line) == work.DUPLICATE:
            low, high = line["keys"]
            rivals = [it for it in claims if it["kind"] == line["kind"]]
            if not any(it["keys"][0] <= high and low <= it["keys"][1] and it["commit_sent"] < line["ended"] for it in rivals):
                verdict.breach("a key is refused only if another writer has committed it", line, str(line["keys"]))


def check_refused_references(writes, committed, verdict):
    deletes = [write for write in writes if "deletes" in write and committed & bits(write["steps"])]
    for line in writes:
        if "refers_to" in line and code_of(line) == work.NO_PARENT:
            if not any(it["deletes"] == line["refers_to"] and it["commit_sent"] < line["ended"] for it in deletes):
                verdict.breach("a reference is refused only if its key has been deleted", line, str(line["refers_to"]))


def may_have_missed_a_child(line, record):
    """A cascade in a block cannot see a child that commits after it has run. One without BEGIN holds the foreign key's lock."""
    if "deletes" not in line or "isolation" not in line or code_of(line) != work.SERIALIZATION_FAILURE:
        return False
    children = [it for it in record if it.get("refers_to") == line["deletes"] and not undone_steps(it)]
    return any(it["commit_sent"] < line["ended"] and line["began"] < it["ended"] for it in children)


def is_exporting(line):
    return line.get("kind") == "export_and_load" and bool(re.match(r"COPY \(|INSERT INTO \w+_writable ", line["at"]))


def with_its_cause(line):
    """Files that are published cannot be rolled back, so a later failure comes as 08007. The error that it names is judged in its place."""
    may_have_published = is_exporting(line) or line.get("how") == "external tables" and not line["at"].startswith(("BEGIN", "CREATE"))
    cause = FAILED_AFTER_EXPORT.match(line["error"]["message"])
    if may_have_published and cause and code_of(line) == "08007":
        return line | {"error": {"code": cause[2], "message": cause[1]}}
    return line


def may_close_a_cycle(line, other):
    """Loads never wait for each other, so a cycle takes another client, and a change of partitions on one side."""
    is_beside = other["client"] != line["client"] and other["began"] <= line["ended"] and line["began"] <= other["ended"]
    return is_beside and "rearrange_partitions" in (line["kind"], other["kind"])


def may_conflict(line, other):
    """Only two changes of definitions can, or REPEATABLE READ and another writer of its table or its foreign key."""
    kinds = {line["kind"], other["kind"]}
    shares_rows = len(kinds) == 1 or kinds == {"add_children", "delete_parent"}
    return kinds <= {"rearrange_partitions", "alter_online"} or shares_rows and line.get("isolation") == "REPEATABLE READ"


def check_failures(record, faults, verdict):
    """Takes out the errors that these features may give, and holds the rest to the contract."""
    exporters = {line["exported"]: line for line in record if "exported" in line}
    partition_writers = [line for line in record if work.DEADLOCK in line.get("may_get", [])]

    def faults_during(line):
        return [it for it in faults if it["at"] <= line["ended"] and line["began"] <= it.get("healthy", it["until"] + AFTERMATH)]

    def is_excused(line):
        if "holds_lock" in line and code_of(line) in ("57P01", None):
            is_hit = lambda fault: fault.get("hits_leader") and (not fault["spares_readers"] or line["via"] in fault["drops"])
            return any(is_hit(fault) or loses_locks(fault, line, faults) for fault in faults_during(line))
        if line["op"] == "import" and code_of(line) in NO_SUCH_SNAPSHOT:
            exporter = exporters[line["snapshot"]]
            return "error" in exporter or any(exporter["via"] in it["drops"] or line["via"] in it["drops"] for it in faults_during(line))
        if line["op"] == "read export" and NOT_YET_PUBLISHED.match(f"{code_of(line)} {line['error']['message']}"):
            return not line["was_published"]
        if code_of(line) == IO_ERROR:
            # The load folder has no mirror to turn to, so the truth is all that an export can tell.
            return is_exporting(line) and any(it.get("fails_a_disk") and it["at"] <= line["ended"] and line["began"] <= it["until"] for it in faults)
        if code_of(line) == work.DEADLOCK:
            return line in partition_writers and any(may_close_a_cycle(line, other) for other in partition_writers)
        return code_of(line) in line.get("may_get", [])

    check_errors([with_its_cause(line) for line in record if "error" in line and not is_excused(line)], faults, verdict)
    unexplained = [line for line in record if not may_have_missed_a_child(line, record)]
    check_rollbacks(unexplained, faults, verdict, may_conflict, has_effects=lambda line: line.get("how") in ("nextval", "setval", "set_config"))
    for line in record:
        if "gave_up" in line and all(it["spares_readers"] and line["via"] not in it["drops"] for it in faults_during(line)):
            verdict.breach("no statement hangs on a coordinator that is well", line, line.get("at", line["op"]))


def idle_writers(record, since):
    """Those that have committed nothing since then."""
    writes = [line for line in record if line["op"] == "write"]
    return {line["client"] for line in writes} - {line["client"] for line in writes if is_acknowledged(line) and line["began"] > since}


def judge(record, faults):
    verdict, writes, reads = Verdict(), [line for line in record if line["op"] == "write"], [line for line in record if "rows" in line]
    for line in record:
        outcome = "abandoned" if "gave_up" in line else code_of(line) or "disconnected" if "error" in line else "ok"
        verdict.tally[f"{line.get('kind', 'features ' + line['op'])} {outcome}"] += 1
        if line["op"] == "crash":
            verdict.breach("the clients understand what they get", line, line["why"])
    if reads[-1]["client"] != "last reader":
        verdict.breach("service resumes in time", record[-1], "the last read never succeeded")
    for client in idle_writers(record, max((fault["until"] for fault in faults), default=0)):
        verdict.breach("service resumes in time", record[-1], f"{client} committed nothing after the last fault")
    check_figures(reads, writes, verdict)
    check_snapshots(reads, writes, verdict)
    check_answers(record, writes, transactions_seen(reads[-1]), verdict)
    check_refused_references(writes, transactions_seen(reads[-1]), verdict)
    volatile.check(writes, verdict)
    check_failures(record, faults, verdict)
    return verdict
