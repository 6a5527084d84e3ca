# Empty coordinators without `--via` found a second cluster

- **Found by** the work on [how an empty host finds the cluster](../finding-the-cluster.md), which left this case.
- **How it shows.** The file's three hosts have been retired. Empty machines are started under their names while the real cluster is cut off, and acknowledge writes at the first DSN.
- **Cause.** Empty coordinators that hear from nobody see exactly what the first ones saw at the founding.
- **Tried.** `--via`, a wait of five seconds for an offer, and a leader that stops the second cluster once it reaches it. All three are in place, and none covers a forgotten flag during a cut.
- **Why no code can tell.** The three have the same file, secrets, flags and empty folders as the founders had, and hear the same silence. Whatever makes them wait would have made the founders wait.
  A mark beside the file does not reach new machines, and a host's folder must hold all of its state. A token that the founding uses up is still in the copy that the operator hands out. A limit on the secrets' age would refuse the new cluster that a restore needs after a site is lost.
- **Fix.** [Only `ledgerline init` founds a cluster](../founding.md). The wait and the leader's message are gone.
- **Cost.** A script that sets up a new cluster needs one more command.
- **Test.** `layout/empty-coordinators-without-via-found-a-second-cluster.py`.
