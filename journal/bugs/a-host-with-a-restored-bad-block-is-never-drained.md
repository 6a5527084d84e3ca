# A host with a restored bad block was never drained

**How it showed.** After a restore had brought a damaged file, `drain` never ended, and `status` said that the segment would not survive its host. A review of the archive's fixes found it.

**Cause.** A copy with a damaged file never counted as whole, even if no copy had the file sound, and roles and copies moved only between whole ones.

**Fix.** A copy reports a digest of its damaged files' ids. Members with the same digest may exchange roles and be moved, and `undrain`, `upgrade` and `rebalance` do not wait for their repair. A third copy is dropped only if it reports that digest too, so the last sound copy of a file is never let go. The cluster still counts as unhealthy.

**Test.** The reproduction. **Cost.** A host keeps a dropped copy's folder until the damage is gone. A silent third copy is not dropped until then.
