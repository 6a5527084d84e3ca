# Empty coordinators without `--via` found a second cluster (open)

- **Found by** the work on [how an empty host finds the cluster](../finding-the-cluster.md), which left this case.
- **How it shows.** The file's three hosts have been retired. Empty machines are started under their names while the real cluster is cut off, and acknowledge writes at the first DSN.
- **Cause.** Empty coordinators that hear from nobody see exactly what the first ones saw at the founding.
- **Tried.** `--via`, a wait of five seconds for an offer, and a leader that stops the second cluster once it reaches it. All three are in place, and none covers a forgotten flag during a cut.
- **Left to try.** Require an explicit act to found a cluster. It is the only complete answer, but changes every documented deployment.
- **Test.** `layout/empty-coordinators-without-via-found-a-second-cluster.py`, an expected failure.
