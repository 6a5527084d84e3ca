# An idle advisory lock on a standby stops the drain of the leader's host

**Seen.** `drain` waits, and says for what, until the session lets go of its lock or is terminated.

**Cause.** Advisory locks are in the leader's memory alone. Before the drain waited for them, it gave them to rivals.

**Open.** The locks would have to pass to the successor before it grants any. That was not tried. The reproduction shows the bug.
