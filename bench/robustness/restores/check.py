"""Holds restored states against what the old cluster's clients sent and saw. As in `promises/check.py`, a set of transactions is a number."""

from collections.abc import Callable
from itertools import dropwhile, pairwise

from features import check as features
from promises import check as promises
from promises.check import Timeline, Verdict, is_acknowledged

from .clients import KEY_PROBES, Line

RESTORABLE = "every archived moment can be restored"
COMPLETE = "a restore has all that was acknowledged or seen before its moment"
NOT_LATE = "a restore has no commit that was sent after its moment"
ONLY_COMMITS = "a restore has nothing that was rolled back"
ONE_SNAPSHOT = "a restore lies on the chain of snapshots that clients read"
SEQUENCES_GO_ON = "a restored sequence repeats no value"
KEYS_HOLD = "restored keys are enforced"
ONLY_FORWARDS = "a follower never goes back to an earlier snapshot"


class History:
    """One set of clients' transactions, and the set that each of their reads saw."""

    def __init__(self, record: list[Line], bits_of: Callable[[Line], int], seen_by: Callable[[Line], int]) -> None:
        self.writes = [line for line in record if line["op"] == "write"]
        self.reads = [line for line in record if "rows" in line]
        self.snapshots = [seen_by(read) for read in self.reads]
        acknowledged = [(write["ended"], bits_of(write)) for write in self.writes if is_acknowledged(write)]
        shown = [(read["ended"], seen) for read, seen in zip(self.reads, self.snapshots)]
        self.known = Timeline(acknowledged + shown)
        self.sent = Timeline((write["commit_sent"], bits_of(write)) for write in self.writes if "commit_sent" in write)

    def check(self, restore: Line, restored: int, verdict: Verdict) -> None:
        forks = (seen & ~restored for seen in self.snapshots if restored & ~seen)
        for promise, wrong in {
            COMPLETE: self.known.before(restore["earliest"]) & ~restored,
            NOT_LATE: restored & ~self.sent.before(restore["latest"]),
            ONLY_COMMITS: restored & ~self.snapshots[-1],
            ONE_SNAPSHOT: max(forks, default=0),
        }.items():
            if wrong:
                verdict.breach(promise, restore, f"{wrong.bit_count()} transactions, such as {wrong.bit_length() - 1}")


def check_sequences(restore: Line, writes: list[Line], verdict: Verdict) -> None:
    for field, sequence in restore["sequences"].items():
        told = [max(write[field]) for write in writes if write.get(field) and write["ended"] < restore["earliest"]]
        highest = max([sequence["stored"], *told])
        if sequence["next"] <= highest:
            verdict.breach(SEQUENCES_GO_ON, restore, f"it gave {sequence['next']} after {highest}")


def judge(restores: list[Line], record: list[Line], feature_record: list[Line]) -> Verdict:
    verdict = Verdict()
    writes = promises.Writes(record)
    # The clients' own reads are judged elsewhere, so that verdict is dropped.
    history = History(record, writes.bit_of, lambda read: promises.transactions_seen(read, writes, Verdict()))
    feature_history = History(feature_record, lambda write: features.bits(write["steps"]), features.transactions_seen)
    for restore in restores:
        verdict.tally["restores"] += 1
        if "failure" in restore:
            verdict.breach(RESTORABLE, restore, restore["failure"])
            continue
        history.check(restore, promises.transactions_seen(restore | {"rows": restore["promises"]}, writes, verdict), verdict)
        read = restore | {"rows": restore["features"]}
        feature_history.check(restore, features.transactions_seen(read), verdict)
        features.check_figures([feature_history.reads[0], read], feature_history.writes, verdict)
        if "probes" not in restore:
            continue
        check_sequences(restore, feature_history.writes, verdict)
        if restore["probes"] != list(KEY_PROBES.values()):
            verdict.breach(KEYS_HOLD, restore, str(restore["probes"]))
    return verdict


def judge_follower(reads: list[Line], promotion: Line, record: list[Line], feature_record: list[Line]) -> Verdict:
    """Each snapshot that a follower showed is judged as a restore is. The reads were made one after another."""
    shown = [later for earlier, later in pairwise([{}, *reads]) if any(earlier.get(name) != later[name] for name in ("promises", "features"))]
    # Before their first transaction, the clients were still making their tables.
    shown = list(dropwhile(lambda read: not features.transactions_seen({"rows": read["features"]}), shown))
    verdict = judge([*shown, promotion], record, feature_record)
    if not shown:
        verdict.breach(RESTORABLE, promotion, "no read of the follower showed a transaction")
    if "failure" not in promotion:
        check_sequences(promotion | {"earliest": promotion["latest"]}, [line for line in feature_record if line["op"] == "write"], verdict)
        shown.append(promotion)
    for earlier, later in pairwise(shown):
        if features.transactions_seen({"rows": earlier["features"]}) & ~features.transactions_seen({"rows": later["features"]}):
            verdict.breach(ONLY_FORWARDS, later, "a transaction has gone")
    return verdict
