# A disk without free inodes kept its roles

**Showed.** Every load failed with 53100, and `status` said healthy.

**Cause.** ENOSPC was left to a check that counted only bytes.

**Fix.** A trial fails if the disk has bytes but takes no file, or has under 64 inodes left. See [progress](../progress.md).

**Test.** The reproduction, and `useless_disk` in the random faults.

**Cost.** Loads still get 53100 for the 10 to 15 s until the roles have moved.
