# A copy and a synchronous publisher waited for each other

- **Found by** an independent test.
- **How it showed.** With the subscription among `synchronous_standby_names`, a REFRESH beside an open transaction stopped all commits there for good.
- **Cause.** The worker confirmed nothing while it waited for its snapshot, which waits for commits that wait for a confirmation. The locks of the copied tables had the same cycle.
- **Fix.** While such a publisher's snapshot is blocked, the worker applies and confirms the stream up to the end of the log, each second. A snapshot that the stream has passed is given up.
  After the snapshot nothing can be confirmed, so the copy waits only 5 s for a lock there, and begins anew.
  A lock timeout alone would never get a snapshot from a busy publisher, and a stream that ran freely beside the wait would nearly always pass it. Neither was built.
- **Test.** The reproduction of this name.
- **Cost.** One short connection each second while a snapshot waits. Such a publisher's commits still wait for the whole copy, since that is one transaction.
