# The copy with the only good form of a block was dropped

**How it showed.** One file was damaged on both members and on a stand-in, which alone had one of its columns whole. The stand-in was dropped, and that column gave XX001. A review of the fix for restored damage suspected it.

**Cause.** Copies compared the ids of their damaged files. And a repair that could not make a file whole took no block at all, so the members never got what the stand-in had.

**Fix.** A repair takes every block that another copy has sound. The digest that copies compare covers the offsets of the blocks that are still bad, and there is none until the repair has looked. A digest of the bytes was rejected: two copies whose same block is spoilt in different ways would never be drained.

**Test.** The reproduction. **Cost.** With damage on every copy, roles move up to 16 s later. Each attempt at a repair reads the whole file.

**Left.** The digest can be 17 s old. A block that goes bad on both members within that time was not seen by the decision, until the mirror came to [read its files again](a-stand-in-is-dropped-just-after-a-block-goes-bad-on-both-homes.md).
