# History keeps a link to a damaged file

**Seen.** `faults --undo --faults 8 --only 'damaged|empty|lose_disk' --clusters 1 --seed 516713`, at e0413840, ended with `XX001` for a moment that was kept.
A copy started, found a file of its manifest damaged, and fetched it within a second. The cluster was called healthy. Nine seconds later the other copy's disk was emptied, and no new copy could get that file.
The first copy said so itself only after its second scrub.

**Cause**, by the logs and the code. A chunk of history has a hard link to each of its files. A repair replaces only the manifest's link, so a chunk that is written or merged about then keeps the bad bytes, and counts as whole.
The logs do not show which of those two it was.

**Fix.** When a file is found damaged, every chunk that links to it becomes partial. So does a new chunk with such a file, and the rewrite of a partial one. A partial chunk's files are all checked before the copy is healthy.
To check all of history after any damage would be simpler, but one bad bit would then keep a large copy unhealthy for hours.

**What is left.** A start checks only the files of tables. Damage to a file that only history has is found by the scrub, or by a read.

**Test.** `a_file_that_is_found_damaged_just_before_or_after_it_is_retired_is_repaired_in_history`, in `crates/storage/tests/store/damage.rs`. No test has the rewrite.
