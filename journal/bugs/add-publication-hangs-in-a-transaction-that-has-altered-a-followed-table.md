# ADD PUBLICATION deadlocked with the worker

- **Found by** an independent test.
- **How it showed.** It never returned, and nothing more was applied.
- **Cause.** It polled for the worker, which waited for the transaction's lock.
- **Fix.** It no longer waits for the worker. At version 6 it is refused in a transaction block.
- **Test.** The reproduction of this name.
- **Cost.** None.
