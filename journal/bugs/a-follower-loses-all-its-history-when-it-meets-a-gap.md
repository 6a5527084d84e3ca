# A follower lost all its history at a gap

**Found by.** An independent test.

**Seen.** Every earlier moment gave 72000.

**Cause.** It replaces its catalog after a gap, and any replacement raised the floor of history.

**Fix.** From cluster version 5 it writes a page first, and keeps the floor. Its ids mean the same in both catalogs.

**Test.** The reproduction.

**Cost.** One page for each replacement. Tables that were dropped within the gap can be cloned, but not undropped.
