# An INSERT converted a moment by the time zone that a later value set

- **Found by** a review of a fix.
- **How it showed.** A moment that went to a column of dates was stored as the day in the new zone.
- **Cause.** The cast to the column's type was computed after the statement's calls.
- **Fix.** It counts among [the expressions to the call's left](a-changed-time-zone-reaches-the-expressions-to-its-left.md).
- **Tests.** The script of this name.
- **Cost.** None beyond that fix's.
