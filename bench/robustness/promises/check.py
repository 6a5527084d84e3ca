"""Holds a record against the promises. It assumes nothing about how they are kept.

A read names the transactions that it saw. That set is a snapshot if it has everything that was known to be committed
when the read began, nothing whose COMMIT was sent after it ended, no commit without those that preceded it, and if the
sets of all reads form one chain. A set of transactions is a number here, with one bit for each.

A list of faults is optional. Each is a line of JSON, with Unix times by the recorder's clock:

    {"what": "kill h3", "at": 1.0, "until": 9.0, "spares_readers": true, "drops": ["10.0.0.2:5432"], "limit": 10}

`until` is when it was undone. `spares_readers` says that it is a single failure, so that no reader may see an error and
no session may end, except those connected to a coordinator in `drops`. With `"hits_leader": true`, that also excepts a session
which began while its own coordinator was in some fault's `drops`, since that may have forwarded it to the leader. With `"locks_pass_on": true`, as from
cluster version 6, the loss of the leader explains no rollback on another coordinator. `limit` is the longest that reads or writes
may stop, in seconds: 60 if absent, and null if service is not promised until the fault is undone. `read_limit` may be shorter. If such a fault
began as a single failure, `single_until` is when that ended, and the 60 seconds apply until then. With
`"refuses": {"segment": 3, "from": 2.0, "to": 8.0}`, both copies of that segment were down for that time. Only a
fault with `"fills_a_disk": true` explains a 53100. With `"is_without_writers": true`, only readers were at work until `until`.
`"is_planned": true` is an operator's command with no failure beside it, and explains no rollback. One that `missed` its moment must be
followed by the same fault. `copies` has, for each replicated table, the count and checksum of each segment's copy after the fault.
`"moves_rows": true` says that tables change their width, which may roll back a REPEATABLE READ writer. `has_election` and
`role_changes`, which are from gp_configuration_history, tell of the further failures that a starved machine may add to the one that was dealt.
"""

import bisect
import itertools
import re
from collections import Counter, defaultdict

from . import books, rights

ROLLED_BACK = {"40001", "57P03", "53100"}
# None is a lost connection.
ALLOWED = ROLLED_BACK | {"08007", "57P01", None}
PROMISED_RECOVERY = 60
PROMPTLY = 15
# How long after a fault was undone it may still explain an error, unless it says when the cluster was `healthy` again.
AFTERMATH = 15


class Verdict:
    def __init__(self):
        self.breaches, self.tally, self.outages = defaultdict(list), Counter(), []

    def breach(self, promise, line, detail):
        self.breaches[promise].append(f"{line.get('client') or line['what']} at {line.get('began') or line['at']:.3f}: {detail}")

    def problems(self):
        return [f"{promise} ({len(details)} times): {details[0][:300]}" for promise, details in self.breaches.items()]

    def report(self):
        lines = [f"{count:8} {what}" for what, count in sorted(self.tally.items())]
        lines += [f"reads stopped {reads:5.1f} s, writes {writes:5.1f} s: {fault['what']}" for fault, reads, writes in self.outages]
        for promise, details in self.breaches.items():
            lines += [f"BROKEN {len(details)} times: {promise}", *(f"    {detail[:400]}" for detail in details[:5])]
        return "\n".join([*lines, f"{len(self.breaches)} promises broken"])


class Timeline:
    """A set that only grows, from pairs of a moment and what was added then."""

    def __init__(self, additions):
        additions = sorted(additions)
        self.moments = [moment for moment, _ in additions]
        self.sets = list(itertools.accumulate((added for _, added in additions), int.__or__, initial=0))

    def before(self, moment):
        return self.sets[bisect.bisect_left(self.moments, moment)]


class Writes:
    """Every transaction that was tried, in the order in which their COMMITs were sent."""

    def __init__(self, record):
        length = record[0]["journal_lines"]
        self.whole_entry = [length, length * (length + 1) // 2]
        lines = (line for line in record if line["op"] == "write")
        self.lines = sorted(lines, key=lambda line: line.get("commit_sent", line["ended"]))
        self.bit = {(line["writer"], line["serial"]): 1 << index for index, line in enumerate(self.lines)}
        # For each writer, its transactions up to each serial, and their effects.
        self.up_to, self.effect_up_to = defaultdict(lambda: [0]), defaultdict(lambda: [Counter()])
        for line in sorted(self.lines, key=lambda line: line["serial"]):
            writer, effects = line["writer"], self.effect_up_to[line["writer"]][-1].copy()
            for table, (count, total) in line["effects"].items():
                effects.update({(f"{table} {writer}", 0): count, (f"{table} {writer}", 1): total})
            self.up_to[writer].append(self.up_to[writer][-1] | self.bit_of(line))
            self.effect_up_to[writer].append(effects)

    def bit_of(self, line):
        return self.bit[line["writer"], line["serial"]]

    def where(self, condition):
        return sum(self.bit_of(line) for line in self.lines if condition(line))

    def last_of(self, bits):
        return self.lines[bits.bit_length() - 1]

    def name(self, bits):
        line = self.last_of(bits)
        return f"{bits.bit_count()} transactions, such as {line['kind']} {line['writer']}.{line['serial']}"


def code_of(line):
    return line.get("error", {}).get("code")


def is_acknowledged(write):
    return write.get("tag") == "COMMIT"


def is_rolled_back(write):
    return "commit_sent" not in write or write.get("tag") == "ROLLBACK" or code_of(write) in ROLLED_BACK


def transactions_seen(read, writes, verdict):
    """Also checks that the read's figures are those of exactly these transactions."""
    seen, expected, found = 0, Counter(), Counter()
    for table, figures in books.OPENING_TOTALS.items():
        expected.update({(table, 0): figures[0], (table, 1): figures[1]})
    for table, writer, count, total, first, last in read["rows"]:
        if table != "journal":
            found.update({(f"{table} {writer}", 0): count, (f"{table} {writer}", 1): total})
        elif not 0 < first <= last < len(writes.up_to[writer]):
            verdict.breach("nothing is seen that was not written", read, f"transactions {writer}.{first} to {last}")
        else:
            if [count, total] != writes.whole_entry:
                verdict.breach("a transaction is seen whole or not at all", read, f"{writer}.{first} has {count} journal lines")
            seen |= writes.up_to[writer][last] ^ writes.up_to[writer][first - 1]
            expected.update(writes.effect_up_to[writer][last])
            expected.subtract(writes.effect_up_to[writer][first - 1])
    if wrong := {key: (found[key], expected[key]) for key in found.keys() | expected.keys() if found[key] != expected[key]}:
        verdict.breach("a transaction is seen whole or not at all", read, f"(found, expected) {wrong}")
    if sorted(read.get("again", read["rows"])) != sorted(read["rows"]):
        verdict.breach("REPEATABLE READ keeps one snapshot", read, "the second read differs")
    return seen


def check_snapshots(record, writes, verdict):
    reads = [(line, transactions_seen(line, writes, verdict)) for line in record if "rows" in line]
    glances = [line for line in record if line["op"] == "glance" and "serial" in line]
    acknowledged = Timeline((line["ended"], writes.bit_of(line)) for line in writes.lines if is_acknowledged(line))
    sent = Timeline((line["commit_sent"], writes.bit_of(line)) for line in writes.lines if "commit_sent" in line)
    sightings = [(read["ended"], seen) for read, seen in reads]
    sightings += [(line["ended"], writes.bit.get((books.DEFINER, line["serial"]), 0)) for line in glances]
    shown, rolled_back = Timeline(sightings), writes.where(is_rolled_back)

    def check(read, seen, among=-1):
        if missing := acknowledged.before(read["began"]) & among & ~seen:
            verdict.breach("an acknowledged commit is in every later read", read, f"lacks {writes.name(missing)}")
        elif missing := shown.before(read["began"]) & among & ~seen:
            verdict.breach("what one read has seen is in every later read", read, f"lacks {writes.name(missing)}")

    for read, seen in reads:
        check(read, seen)
        if ghosts := seen & rolled_back:
            verdict.breach("what was rolled back is never seen", read, writes.name(ghosts))
        elif early := seen & ~sent.before(read["ended"]):
            verdict.breach("nothing is seen before its COMMIT", read, writes.name(early))
        elif seen and (skipped := acknowledged.before(writes.last_of(seen)["commit_sent"]) & ~seen):
            verdict.breach("commits are seen in their order", read, f"skips {writes.name(skipped)}")
    for (_, smaller), (read, larger) in itertools.pairwise(sorted(reads, key=lambda pair: pair[1].bit_count())):
        if smaller & ~larger:
            verdict.breach("commits are seen in their order", read, f"a smaller snapshot has {writes.name(smaller & ~larger)}")
    definer = writes.up_to[books.DEFINER]
    for glance in glances:
        latest = writes.bit.get((books.DEFINER, glance["serial"]), 0)
        if glance["serial"] and not latest & sent.before(glance["ended"]) & ~rolled_back:
            verdict.breach("what was rolled back is never seen", glance, f"the view of transaction {glance['serial']}")
        else:
            check(glance, definer[glance["serial"]], among=definer[-1])
    return next((seen for read, seen in reads if read.get("last")), None)


def check_outcomes(record, writes, committed, verdict):
    by_xid = {}
    for write in writes.lines:
        if any(expected != reported for expected, reported in write["counts"]):
            verdict.breach("a command's tag counts its rows", write, f"(expected, reported) {write['counts']}")
        if "xid" in write and by_xid.setdefault(write["xid"], write) is not write:
            verdict.breach("pg_xact_status tells the outcome", write, f"the id {write['xid']} was given twice")
        if not is_acknowledged(write) and not is_rolled_back(write):
            verdict.tally[f"unknown outcomes that had {'committed' if committed & writes.bit_of(write) else 'not committed'}"] += 1
    for line in record:
        for xid, status in line.get("statuses", {}).items():
            write = by_xid[xid]
            truth = "committed" if committed & writes.bit_of(write) else "aborted"
            may_be_open = not is_acknowledged(write) and line["client"] != "last reader"
            if status != truth and not (status == "in progress" and may_be_open):
                verdict.breach("pg_xact_status tells the outcome", line, f"{xid} is {truth}, not {status}")


def check_rights(record, writes, committed, verdict):
    """A try must fare as it would after the last change known when it began, or after one that was sent before it ended."""
    changes = [line for line in writes.lines if line["writer"] == rights.REGISTRAR and committed & writes.bit_of(line)]
    for line in (line for line in record if "is_let_in" in line):
        known = max((it["serial"] for it in changes if is_acknowledged(it) and it["ended"] < line["began"]), default=0)
        serials = [known, *(it["serial"] for it in changes if it["serial"] > known and it["commit_sent"] < line["ended"])]
        key, tried = (rights.door, line["door"]) if line["op"] == "knock" else (rights.password, line["password"])
        verdict.tally[f"{line['op']} {'let in' if line['is_let_in'] else 'refused'}"] += 1
        if line["is_let_in"] not in {key(serial) == tried for serial in serials}:
            promise = "rights are those of the latest commit" if line["op"] == "knock" else "the password is that of the latest commit"
            verdict.breach(promise, line, f"{tried} was {'let in' if line['is_let_in'] else 'refused'} after change {known}")


def check_history(record, verdict):
    events, latest = {}, Counter()
    for line in (line for line in record if line.get("history")):
        if line["history"][0][0] < latest[line["client"]] or any(events.setdefault(number, it) != it for number, it in line["history"]):
            verdict.breach("the history of failovers outlives them", line, str(line["history"]))
        latest[line["client"]] = line["history"][0][0]


def check_placement(record, verdict):
    if not any(line["op"] == "locate" and "error" not in line for line in record):
        verdict.breach("service resumes in time", record[-1], "the last write never succeeded")
    for line in record:
        if any(line.get("misplaced", {}).values()):
            verdict.breach("a row lies where its key's value says, whatever its type", line, str(line["misplaced"]))


def check_streams(record, verdict):
    whole = [books.SOURCE_ROWS, books.SOURCE_ROWS, books.SOURCE_ROWS * (books.SOURCE_ROWS + 1) // 2]
    for line in record:
        if line["op"] == "stream" and "error" not in line and [line["received"], line["distinct"], line["total"]] != whole:
            verdict.breach("a result is never short or doubled", line, f"{line['received']} rows, {line['distinct']} distinct")


def check_residents(record, verdict):
    sessions = defaultdict(lambda: {"mark": None, "told": set(), "in doubt": set()})
    for line in (line for line in record if line["op"] in ("settle", "acquire", "recall")):
        session = sessions[line["client"], line["connected_at"]]
        if line["op"] == "settle":
            session["mark"] = line.get("mark")
        elif line["op"] == "acquire" and code_of(line) not in ROLLED_BACK:
            session["in doubt" if "error" in line else "told"].add(line["serial"])
        elif "belongings" in line:
            found = sorted(n for n in line["belongings"] if n not in session["in doubt"])
            if line["mark"] != session["mark"] or found != sorted(session["told"]):
                detail = f"{line['mark']} with {len(found)} rows, against {session['mark']} with {len(session['told'])}"
                verdict.breach("a session keeps its settings, prepared statements and temporary tables", line, detail)


def may_be_forwarded(line, faults):
    during = lambda fault: fault["at"] <= line["connected_at"] <= fault.get("healthy", fault["until"] + AFTERMATH)
    return any(during(fault) and (line["via"] in fault.get("drops", []) or not fault.get("spares_readers")) for fault in faults)


def loses_locks(fault, line, faults):
    """Whether the fault is a change of leader through which a session on a sound coordinator need not keep its locks."""
    return fault.get("hits_leader") and (not fault.get("locks_pass_on") or may_be_forwarded(line, faults))


def check_errors(record, faults, verdict):
    def overlaps(fault, line):
        return fault["at"] <= line["ended"] and line["idle_since"] <= fault.get("healthy", fault["until"] + AFTERMATH)

    def explains(fault, line):
        is_hit = line["via"] in fault.get("drops", []) or fault.get("hits_leader") and may_be_forwarded(line, faults)
        return overlaps(fault, line) and (not fault.get("spares_readers") or is_hit)

    for line in record:
        if "error" not in line:
            continue
        code, message = code_of(line), line["error"]["message"]
        if code not in ALLOWED or code == "08007" and "commit_sent" not in line:
            verdict.breach("errors have the contract's SQLSTATEs", line, f"{code} {message}")
        if code == "53100" and faults is not None and not any(it.get("fills_a_disk") and overlaps(it, line) for it in faults):
            verdict.breach("errors have the contract's SQLSTATEs", line, f"no disk was full, yet {code} {message}")
        if code == "57P03" and not re.search(r"segments? \d+|coordinator", message):
            verdict.breach("57P03 names what is unavailable", line, message)
        is_reader = line["op"] in ("read", "glance", "stream", "knock", "look", "locate", "recall") and not (line["probe"] and "gave_up" in line)
        if faults is not None and is_reader and not any(explains(fault, line) for fault in faults):
            verdict.breach("readers and idle sessions notice nothing unless their coordinator is hit", line, f"{code} {message}")
        elif faults is not None and line["is_disconnected"] and "gave_up" not in line and not any(explains(fault, line) for fault in faults):
            verdict.breach("a session ends only with its own coordinator", line, f"{code} {message}")


def is_near(fault, line):
    return fault["at"] <= line["ended"] and line["began"] <= fault.get("healthy", fault["until"] + AFTERMATH)


def lost_mirror_then_primary(fault, line):
    """A new mirror gets a transaction's work only with its next statement."""
    changes = [(at, re.match(r"segment (\d+) on .*: became (\w+)", what)) for at, what in fault.get("role_changes", [])]
    during = [(at, *change.groups()) for at, change in changes if change and line["began"] <= at <= line["ended"]]
    pairs = itertools.combinations(during, 2)
    return any(at < later and segment == other and roles + then == ["mirror", "primary"] for (at, segment, *roles), (later, other, *then) in pairs)


def check_rollbacks(record, faults, verdict, may_conflict, has_effects=lambda line: False):
    """A transaction outlasts one failure, unless that takes its coordinator, or the leader without `locks_pass_on`.

    The other exceptions are those of docs/protocol.md: a statement without BEGIN, other than a COPY, and one that `has_effects`.
    """
    writes = [line for line in record if line["op"] == "write"]

    def is_beside(line, other):
        is_in_doubt = not is_acknowledged(other) and not is_rolled_back(other)
        return other is not line and other["began"] <= line["ended"] and line["began"] <= other["ended"] + AFTERMATH * is_in_doubt

    def explains(fault, line):
        is_mirrored = "isolation" in line or line.get("by_copy")
        has_second_failure = fault.get("has_election") and not fault.get("hits_leader")
        is_hit = not fault.get("spares_readers") or loses_locks(fault, line, faults) or has_second_failure or line["via"] in fault.get("drops", [])
        meets_a_move = fault.get("moves_rows") and line.get("isolation") == "REPEATABLE READ"
        return meets_a_move or not fault.get("is_planned") and (is_hit or not is_mirrored or has_effects(line) or lost_mirror_then_primary(fault, line))

    for line in (line for line in writes if code_of(line) in ("40001", "57P03") and faults is not None):
        near = [fault for fault in faults if is_near(fault, line)]
        if code_of(line) == "40001" and any(is_beside(line, other) and may_conflict(line, other) for other in writes):
            continue
        if not near:
            verdict.breach("nothing is rolled back without a fault or a conflict", line, line["error"]["message"])
        elif sum(not fault.get("is_planned") for fault in near) < 2 and not any(explains(fault, line) for fault in near):
            verdict.breach("a transaction outlasts a drain, a move or one failure", line, f"{near[0]['what']}: {line['error']['message']}")


def both_define(line, other):
    """No two writers change the same row, so only their definitions can conflict."""
    return {line["writer"], other["writer"]} == {books.DEFINER, rights.REGISTRAR}


def check_refusals(record, faults, verdict):
    for fault in (fault for fault in faults or [] if "refuses" in fault):
        down = fault["refuses"]
        during = [line for line in record if down["from"] < line["began"] and line["ended"] < down["to"]]
        for line in during:
            if "rows" in line or line["op"] == "stream" and "error" not in line:
                verdict.breach("a segment without a whole copy answers nothing", line, "a read succeeded")
            if line["op"] == "glance" and "error" in line and line["idle_since"] > fault["at"]:
                verdict.breach("work that does not touch a lost segment goes on", line, line["error"]["message"])
        refusals = [line for line in during if code_of(line) == "57P03" and f"segment {down['segment']}" in line["error"]["message"]]
        if not any(line["ended"] - line["began"] < PROMPTLY for line in refusals):
            verdict.breach("57P03 names what is unavailable", fault, "no statement was promptly refused by name")


def check_outages(record, faults, verdict):
    """An outage is a time in which no client at all finished a read, or a commit, of every segment."""
    start, end = min(line["began"] for line in record), max(line["began"] for line in record if line["client"] != "last reader")
    reads = [line["ended"] for line in record if "rows" in line and "error" not in line]
    commits = [line["ended"] for line in record if is_acknowledged(line)]
    gaps = [list(itertools.pairwise(sorted([start, end, *(at for at in moments if at < end)]))) for moments in (reads, commits)]
    faults = sorted(faults or [{"what": "the whole record", "at": start, "until": end}], key=lambda fault: fault["at"])
    for fault, next_at in zip(faults, [*(fault["at"] for fault in faults[1:]), end]):
        limit = fault.get("limit", PROMISED_RECOVERY)
        since, limit = (fault["until"], PROMISED_RECOVERY) if limit is None else (fault["at"], limit)
        longest = [max([0, *(min(to, next_at) - max(last, since) for last, to in each)]) for each in gaps]
        if "single_until" in fault:
            first = [max([0, *(min(to, fault["single_until"]) - max(last, fault["at"]) for last, to in each)]) for each in gaps]
            longest = list(map(max, longest, first))
        if fault.get("is_without_writers"):
            longest[1] = max([0, *(min(to, next_at) - max(last, fault["until"]) for last, to in gaps[1])])
        verdict.outages.append((fault, *longest))
        if max(longest) > limit:
            verdict.breach("service resumes in time", fault, f"it stopped for {max(longest):.1f} s, against {limit}")
        elif longest[0] > fault.get("read_limit", limit):
            verdict.breach("service resumes in time", fault, f"reads stopped for {longest[0]:.1f} s, against {fault['read_limit']}")


def patient_clients(record, with_writers):
    """Those that know every coordinator, and do not give up after a few seconds."""
    lines = (line for line in record if line.get("roams") and not line["probe"] and line["client"] != "last reader")
    return {line["client"] for line in lines if with_writers or line["op"] in ("read", "stream")}


def is_served(line):
    return line["op"] in ("read", "stream", "write") and "error" not in line


def longest_wait(served, fault, until, is_writer):
    """From the start of a fault to `until`, but for the time in which service is not promised."""
    if fault.get("limit", PROMISED_RECOVERY) is None:
        spans = [(fault["at"], fault.get("single_until", fault["at"])), (fault["until"], until)]
    else:
        spans = [(fault["until" if is_writer and fault.get("is_without_writers") else "at"], until)]
    return max(to - last for start, end in spans for last, to in itertools.pairwise([start, *(at for at in served if start < at < end), end]))


def check_waits(record, faults, verdict, other_writers):
    """An outage ends with the luckiest client's answer, and the others may still be stuck."""
    served = {client: [] for client in patient_clients(record, with_writers=True)}
    for line in record:
        if line["client"] in served and is_served(line):
            served[line["client"]].append(line["ended"])
    readers = patient_clients(record, with_writers=False)
    for fault, (client, moments) in itertools.product(faults or [], (served | other_writers).items()):
        wait = longest_wait(sorted(moments), fault, fault.get("healthy", fault["until"]), client not in readers)
        if wait > PROMISED_RECOVERY:
            verdict.breach("every client is served in time", fault, f"{client} waited for {wait:.1f} s")


def check_misses(faults, verdict):
    for fault, following in itertools.pairwise([*faults, {}]):
        if fault.get("missed") and following.get("what") != fault["what"]:
            verdict.breach("every fault strikes", fault, "it missed its moment, so nothing was tested")


def check_copies(faults, verdict):
    for fault in faults:
        for table, copies in fault.get("copies", {}).items():
            verdict.tally["copies of replicated tables compared"] += len(copies)
            if any(copy != copies[0] for copy in copies):
                verdict.breach("all copies of a replicated table are equal", fault, f"{table} has the counts and checksums {copies}")


def judge(record, faults=None, other_writers=None):
    """`other_writers` has, for clients that are not in the record, the moments at which each was served."""
    verdict, writes = Verdict(), Writes(record)
    for line in record:
        outcome = "abandoned" if "gave_up" in line else code_of(line) or "disconnected" if "error" in line else "ok"
        verdict.tally[f"{line['op']} {outcome}"] += 1
        if line["op"] == "crash":
            verdict.breach("the clients understand what they get", line, line["why"])
    committed = check_snapshots(record, writes, verdict)
    if committed is None:
        verdict.breach("service resumes in time", record[-1], "the last read never succeeded")
    else:
        check_outcomes(record, writes, committed, verdict)
        check_rights(record, writes, committed, verdict)
    check_history(record, verdict)
    check_placement(record, verdict)
    check_streams(record, verdict)
    check_residents(record, verdict)
    check_errors(record, faults, verdict)
    check_rollbacks(record, faults, verdict, both_define)
    check_refusals(record, faults, verdict)
    check_outages(record, faults, verdict)
    check_waits(record, faults, verdict, other_writers or {})
    check_misses(faults or [], verdict)
    check_copies(faults or [], verdict)
    return verdict
