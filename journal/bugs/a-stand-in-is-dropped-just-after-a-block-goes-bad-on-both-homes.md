# A stand-in was dropped just after a block went bad on both homes

- **Found by** an independent test.
- **How it showed.** The table gave XX001 for good, though the stand-in had the block sound until it was deleted.
- **Cause.** The drop went by what the members had last found, which can be two weeks old.
- **Fix.** Once a copy is due to go, the mirror reads again, past the page cache, every file that this copy has too. Damage that it finds is repaired from that copy first. One member is enough, since one sound form is.
- **Test.** The reproduction of this name.
- **Cost.** Each drop or move costs one local read of the copy: a GiB at full speed, and the rest at four times `backfill_rate`. The spare keeps its room that much longer. Needs cluster version 7.
- **Left.** A block that goes bad on both after the mirror has read it. That cannot be closed: the same damage just after the drop loses the same block, and the decision cannot tell the two apart. A spare that does not answer is dropped without a read.
