# A restore ends when a primary dies before its step commits

- **Found by** `pairs --seed 510203`, which kills a process of the cluster that it restores into.
- **How it shows.** `restore` exits with "a segment lost the transaction's writes when its primary changed". Nothing is lost, and a second run goes on. The manual promises that it survives a failover by itself.
- **Cause.** A step is not mirrored before its commit. The 40001 of lost writes is final, since a session cannot repeat its client's earlier statements, and the command repeats only interruptions.
  The window lasts until the slowest segment has its files, so in a large restore it is most of the step.
- **Fix.** A step is a whole transaction, so any 40001 at its commit counts as an interruption.
- **Test.** The reproduction of this name, which showed it three times in three.
- **Cost.** None.
