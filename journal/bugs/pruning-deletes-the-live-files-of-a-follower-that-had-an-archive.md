# Pruning deleted the live files of a follower that had an archive

- **Found by** an independent test of the archive.
- **How it showed.** A follower's own archive got a base during its first copy. After pruning, no moment of it could be restored. No release had this.
- **Cause.** A base lists only the storages in use. That list was a second copy of the one that heartbeats carry, and lacked those that a follower's first copy fills.
- **Fix.** Both take it from `restorable_storages`.
- **Tests.** The reproduction of this name.
- **Cost.** None.
