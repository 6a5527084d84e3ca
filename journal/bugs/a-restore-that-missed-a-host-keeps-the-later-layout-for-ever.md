# A restore that missed a host kept the later layout

**Seen.** Restored hosts learned a later layout from the one that was missed, and kept it after that one was restored too.

**Cause.** A layout from another host was stored as if a leader had given it.

**Fix.** It is unconfirmed until a leader has that version or a later one, and a host goes back to its last confirmed layout when it starts. Going back while running was rejected: the hosts that had not yet done so would teach it to the others again.

**Test.** The reproduction. At first each confirmation failed on a read-only disk, which `a_layout_that_is_confirmed_already_needs_no_write` shows.

**Cost.** A host that restarts before it has met a leader asks the other hosts again. Format: the file `layout.confirmed`, which an older build ignores.
