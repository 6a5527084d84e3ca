# A statement sent during an election ran without its advisory lock

- **How it showed.** A setval moved a sequence back under the next holder.
- **Cause.** The locks were checked only before the snapshot.
- **Fix.** They are checked after it too.
- **Tests.** `bugs/transactions/statement-sent-during-an-election-runs-without-its-advisory-lock.py`.
- **Cost.** None.
- **The test once failed by its own fault.** `kill` returns before a process has stopped, up to 22 ms before on a busy machine. The old leader could then still give both statements their snapshots, with their locks held.
  A pause that is sent 2 ms late gives the same outcome. The rig now waits until every thread has stopped. The verdict is unchanged, and 220bd883 still shows the bug.
