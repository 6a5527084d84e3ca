# One bad block left a segment without failover

**Showed.** Sixteen bytes were bad on a mirror, and the primary's disk was replaced before the scrub had reached them. The new copies fetched every other file, but never counted as whole.
The next host failure stopped every table, and `status` did not say which one to drop.

**Cause.** A file was kept only if its checksum was right, and a copy that lacks a file is never promoted.

**What was weighed.** Promoting a copy that lacks only files which the primary calls damaged would need "whole" to be judged for each table, in the leader, in a mirror's reads and in the log. It would also give up the file's sound blocks.

**Fix.** When no copy supplies a sound file, a copy that lacks it takes the primary's bytes and marks the file as damaged (`segment/src/salvage.rs`). Sectors that cannot be read become zeros, up to 1 MiB or half of the file.
The protocol is unchanged: the copy is promoted like any other with known damage, the blocks' own checksums fail the queries that need them, and repair goes on. Reports name the damaged storages, and `status` their tables.

**Test.** `damage::a_bad_block_on_the_last_copy_leaves_the_other_tables_their_failover`; `recovery/a-sector-that-cannot-be-read-leaves-a-segment-without-failover.py`; `faults --only damage_the_last_copy`.

**A file that is gone.** A dead disk must not make a copy of zeros look whole. So a file is filled with zeros only when it has been among the last 16 missing ones for 10 s, and the primary can read as many others.

**The copy with the same damage.** A scan took a bad block from the first copy that answered, which was now the salvaged one, though a third had it sound. It now tries each until the checksum matches.

**A last copy that restarts.** Without one of its files it was not whole, so the segment had no primary from which to salvage, and refused every table. While there is no primary, a copy now salvages from itself, on the same terms.
At first a copy that was being rebuilt did so too, which would have turned the 57P03 of a second failure into XX001. So such a copy now keeps a marker in its folder, and waits.
It must still have every commit to be promoted, and a copy that returns with the file repairs it: `damage::a_last_copy_that_restarts_without_a_file_serves_the_other_tables`.
