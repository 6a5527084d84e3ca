# An advisory lock was freed while its commit went on

- **How it showed.** A month was billed twice when a standby died during COMMIT.
- **Cause.** The locks' holder ended with the link, and the commit did not.
- **Fix.** A transaction that begins to commit becomes a holder of its session's advisory locks too, and fails if its lease has ended by then.
- **Tests.** `bugs/transactions/advisory-lock-is-freed-while-its-commit-goes-on.py`; `coordinator/src/locks/tests.rs`.
- **Cost.** None.
