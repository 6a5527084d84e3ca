# A standby does not see a snapshot that its own session has just named

- **Found by** an independent test.
- **How it showed.** On a standby, the statement after `keep_snapshot` gave 42704 for that name, in one round of five on a busy machine. After `drop_snapshot` it still read the snapshot.
- **Cause.** A snapshot waited until the standby had applied the leader's last *commit*. Named snapshots, purges, a raise of the version and a promotion are entries without a commit number.
- **Fix.** The leader also says how many entries it has applied, and the standby waits for those. If it is ahead, it waits for the leader, as it did for commits. A standby that is stuck behind such an entry counts as lagging.
- **Test.** The reproduction of this name.
- **Cost.** A standby whose log is stuck can no longer answer reads between commits. Under a leader of release 0.5, which sends no count, the bug remains.
