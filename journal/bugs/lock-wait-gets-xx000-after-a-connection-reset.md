# A wait for a lock got XX000 after a connection was reset

- **How it showed.** A waiting UPDATE on a standby failed.
- **Cause.** Dropping the first request removed its repetition from the queue too.
- **Fix.** A repetition takes over the place of the first, and each request leaves the queue by a ticket of its own.
- **Tests.** `bugs/transactions/lock-wait-gets-xx000-after-a-connection-reset.py`; `coordinator/src/locks/tests.rs`.
- **Cost.** None.
