# A subquery of a cursor with DISTINCT ON fails for a row that is never read (open)

- **Found by** a review of the fix for [sorted cursors](a-subquery-of-a-sorted-cursor-fails-for-a-row-that-is-never-read.md).
- **How it shows.** The cursor fails at its first fetch. So it does if a sort key has another subquery, or under a window over a sorted view.
- **Cause.** A subquery is lifted only above a sort that lies right on it, and that reads nothing of a later one.
- **Left to try.** Have the binder compute such outputs last, as it does those with effects.
- **Test.** The reproduction of this name.
