# Rolled-back commits kept both copies from starting again

Nothing logs a rollback, so a replay kept every write set that was prepared and not committed, with its zones, and ran out of memory.

A replay now pages the zones and bitmaps of each write set as it reads it. Small files cannot be paged, so a running copy also rewrites its log once its rolled-back write sets would take 8 MiB in a replay.
That costs an extra checkpoint now and then, and no format changed. The tests are the reproduction and `storage/tests/store/paging.rs`.
