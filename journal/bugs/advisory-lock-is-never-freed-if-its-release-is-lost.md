# An advisory lock was never freed if its release was lost

- **How it showed.** Others waited for it, and the session could take no more.
- **Cause.** The release was sent once.
- **Fix.** It is repeated until it is answered or the link ends. Releases are numbered, so that a late one frees no later lock.
- **Tests.** `bugs/transactions/advisory-lock-is-never-freed-if-its-release-is-lost.py`.
- **Cost.** Format: the field `ReleaseLocks::number`, since version 3. Below that, a release that may have arrived is not repeated.
