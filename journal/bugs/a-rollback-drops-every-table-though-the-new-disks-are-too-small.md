# A rollback dropped every table though the new disks were too small

- **Found by** a review of the fixes of the rollback.
- **How it showed.** `rollback` emptied the cluster, and then failed with "No space left on device". No table could be read until a larger disk was found.
- **Cause.** The lost segments fetch their files last, and nothing asked whether they fit.
- **Fix.** During the trial read, the leader compares their size with the room on each disk that is to take them. It counts the history on that disk as room, so that it refuses only what cannot succeed.
- **Test.** `archive/` has the reproduction of this name.
- **Cost.** A new call, from cluster version 5. A disk that fills after the check, or only just fits, still stops the rollback until it has room.
