# A disk that turned read-only by day failed every query that spilled

**Showed.** Each such query got 40001 after a minute, and the host kept its roles.

**Cause.** A failed spill was not reported, and nothing else wrote.

**Fix.** Failed spills and trial writes count as trouble with the disk. See [progress](../progress.md).

**Test.** The reproduction, and `useless_disk` in the random faults.

**Cost.** As for a disk that hangs on reads.
