# A copy took an archive that was begun anew

**How it showed.** After a lost archive had been begun again in the same place, a copy of the cluster's folders took it from the original, which had written first. A review of the archive's fixes found it.

**Cause.** The cluster kept the highest number that it had ever announced for a record, and the new archive counted from 0.

**Fix.** It keeps the last number that it announced.

**Test.** The reproduction. **Cost.** If the lost archive is put back in place of the new one, it may be refused as another cluster's. It can still be restored.
