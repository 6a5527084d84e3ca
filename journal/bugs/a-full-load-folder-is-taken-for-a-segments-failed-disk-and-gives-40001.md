# A full load folder was taken for a segment's failed disk

**Found by** an independent test of loading. An export was retried for a minute and then gave 40001. So did a load of a folder with a name in Latin-1.

**Cause.** A segment took every 58030 but a bucket's for a fault of its own disk.

**Fix.** Errors of the load folder are made by `folder_failure`, and a segment passes those on. They stay 58030, since 53100 makes a statement try to free the cluster's own disks.

**Tests.** The reproduction of this name.

**Cost.** A passing I/O error of the load folder is no longer retried.
