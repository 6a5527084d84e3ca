# An anti join whose bitmap grew failed for memory on an idle cluster

**How it showed.** NOT EXISTS against 2 billion dense ids on 192 segments failed in a second with 53200. On two segments it was often cancelled and run again. An independent test found it.

**Cause.** `KeySet::cover` reserved the new bitmap alone, and allocated it while it still had the old one. So it held five thirds of what it was lent, and the guard cancelled it, in the second attempt as in the first.

**Fix.** It reserves both for the copy. If that is refused, the join goes on as a hash join, which can spill. A grouping's `TagTable` also holds its old slots while it grows. That is left as it is: by reading, it passes its reservation by less, and mending it moves the size at which groupings spill, which needs measuring.

**Test.** The reproduction of this name, in a smaller form. **Cost.** The largest bitmap is three fifths of what it was. The reproduction shows the bug only by chance at this size, so the test that fails for certain is the unit test in `key_set.rs`. It was not run on 192 segments again.
