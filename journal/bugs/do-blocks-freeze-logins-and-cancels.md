# DO blocks freeze logins and cancels

- **Seen:** Eight DO blocks that called a slow function stopped every session of their coordinator.
- **Cause:** The call was interpreted in place, on one of the threads that all sessions share.
- **Fix:** [Preemption](../preemption.md): each block and each round of a loop is a preemption point.
- **Test:** The reproduction of this name, and `sharing/hundreds-of-long-statements-stop-the-others.py`.
- **Cost:** A coordinator interprets long blocks on four processors, where it used eight.
