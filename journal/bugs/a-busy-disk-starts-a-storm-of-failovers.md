# A busy disk started a storm of failovers

**Showed.** Scans of a disk that was short of requests made primaries and mirrors change places for as long as the load lasted.

**Cause.** Reads that had queued for a second counted as trouble, and the mirror, which read nothing, looked well.

**Fix.** Reads have a bounded depth, and slow calls add up only while the device completes few requests. See [a busy disk](../busy-disks.md).

**Test.** The reproduction, and `every_disk_busy` in the random faults.
