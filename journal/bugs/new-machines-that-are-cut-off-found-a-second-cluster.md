# New machines that were cut off founded a second cluster

**Seen.** A review of the fix for the first rack. Empty machines under the names of the file's hosts took writes at the first DSN.

**Cause.** Empty hosts that hear from nobody cannot tell a replacement from a founding.

**Fix.** `ledgerline host --via ADDRESS:PORT` names a running host, and an empty folder then waits for it. Without the flag, three empty coordinators that hear nothing for five seconds [still found a cluster](../finding-the-cluster.md).

**Test.** The reproduction of the same name.

**Cost.** A flag to remember when a machine is replaced.
