# One bad block left a segment without failover

**Showed.** Sixteen bytes were bad on a mirror, and the primary's disk was replaced before the scrub had reached them. The new copies fetched every other file, but never counted as whole.
The next host failure stopped every table, and `status` did not say which one to drop.

**Cause.** A file was kept only if its checksum was right, and a copy that lacks a file is never promoted.

**What was weighed.** Promoting a copy that lacks only files which the primary calls damaged would need "whole" to be judged for each table, in the leader, in a mirror's reads and in the log. It would also give up the file's sound blocks.

**Fix.** When no copy supplies a sound file, a copy that lacks it takes the primary's bytes and marks the file as damaged (`segment/src/salvage.rs`). Sectors that cannot be read become zeros, up to 1 MiB or half of the file.
The protocol is unchanged: the copy is promoted like any other with known damage, the blocks' own checksums fail the queries that need them, and repair goes on. Reports name the damaged storages, and `status` their tables.

**Test.** `damage::a_bad_block_on_the_last_copy_leaves_the_other_tables_their_failover`; `recovery/a-sector-that-cannot-be-read-leaves-a-segment-without-failover.py`; `faults --only damage_the_last_copy`.

**What is left.** A file that is gone or mostly unreadable on the last copy still keeps new copies from being whole. It cannot be told from a dead disk, which must not make a copy of zeros look whole.
