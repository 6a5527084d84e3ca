# `up` founded an empty cluster once the retired hosts' folders were deleted

**Seen.** An independent test of the operator's tools found it. `status` and `down` lost sight of the cluster, and `up` founded a second one that took writes.

**Cause.** The commands looked for a layout only in the folders of hosts that they knew, beginning with those of the file.

**Fix.** If the folder of a coordinator's host is missing, they read the layout of every folder that is marked as a host of this cluster and has that host's name. Always doing so was rejected, since a restore leaves the folders of later hosts behind.

**Test.** The reproduction of the same name.

**Cost.** None. Where a second cluster was founded, dump what was written to it, stop it, and delete the retired hosts' folders again.
