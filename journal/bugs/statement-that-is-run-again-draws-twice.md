# A statement that was run again drew twice

**How it showed:** Five rows were numbered from 6 to 10, and a statement that failed for want of memory had drawn twice.

**Cause:** Only the [restart for a better plan](a-statement-that-is-planned-again-draws-twice.md) asked what had been drawn. These are all the ways in which a statement is run again:

| It is run again | If it draws |
| --- | --- |
| with exact subqueries, with more memory, or after a segment or a silent host was lost; so too a round of COPY | It drew again. |
| with a better plan | It was stopped only before its first draw. |
| without an empty input, from or without a checkpoint, or resumed for its client | Never, since it is volatile. |
| as the trial of `force_replanning` | The trial is given no values. |
| bound again, after its locks or a function's call | Binding draws nothing, and a volatile function is called once the locks are held. |

**Fix:** One rule for all. The coordinator notes the values that it gives a query, and gives a later attempt those first (`Draws`, in `dispatch/src/sequences.rs`). Nobody has seen or stored them. A statement that has drawn can so be planned again too.

**Test:** `queries/statement-that-is-run-again-draws-twice.py`, and the unit tests beside `Draws`.

**Tried first:** On paper, never running such a statement again. That would fail statements that work, and make each with a serial column exact from the start.

**Cost:** Up to 4,096 runs of values are kept for a query's latest attempt and as many for those before, about 100 KB each. An independent review found that the bound was for each sequence, so that many that cycle could take any amount of memory.
Only other sessions' draws or a cycle split a run. Values beyond those, and those in flight when the leader fails, are still skipped.
