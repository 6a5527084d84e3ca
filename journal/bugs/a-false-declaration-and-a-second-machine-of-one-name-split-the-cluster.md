# A false declaration and a second machine of one name split the cluster

- **Found by** an independent test.
- **How it showed.** Two coordinators were cut off together. Beside the third, an empty machine was started under one's name, and the other was declared lost. Both sides confirmed commits.
- **Cause.** An empty coordinator joined on a declaration, so one log of three made a majority.
- **Fix.** The declaration is refused beside an empty coordinator, and one that was made earlier does not let that join: see [lost logs](../lost-logs.md).
- **Test.** The reproduction of this name.
- **Cost.** None. An operator who adds `--accept-loss` can still split the cluster, since nothing tells two that are cut off from two that are dead.
