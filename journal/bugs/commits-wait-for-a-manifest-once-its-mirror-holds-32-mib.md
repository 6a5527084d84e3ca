# Commits wait for a manifest once its mirror holds 32 MiB

**Open.**

**Shows.** A manifest is on its way at 400 kbit/s, and each commit touches 3,650 partitions. The fifteenth waits, and its mirror is replaced. The 28th waits for the rest of the manifest. Nothing is lost.

**Cause.** A mirror [takes commits without its manifest](commits-wait-over-a-minute-for-a-large-manifest.md), but keeps them in memory until it can apply them.

**Why it stays.** A higher limit only moves the moment, and costs the room that the manifest needs. Replacing each mirror that is full would let commits go on, but then none would ever become whole, whereas this wait ends.
The mirror would have to leave those write sets in its log, and read them back as it applies them. But a commit is applied while a heartbeat is answered, which must not wait for a disk. That has not been tried.

**Test.** The reproduction.
