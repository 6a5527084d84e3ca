# A cluster whose layout had changed could not start afresh

- **Found by** a review of the fix for finding the cluster, before it was released.
- **How it showed.** With every copy and log moved away, as the manual says, no copy ever started.
- **Cause.** Each host passed over the new leader, whose layout was older than the one on its disk.
- **Fix.** Only a layout that a leader has confirmed to the running process counts.
- **Tests.** The reproduction of this name.
- **Cost.** A host that restarts just while a falsely founded cluster answers at its coordinators' addresses can follow that, as in release 0.3.0.
