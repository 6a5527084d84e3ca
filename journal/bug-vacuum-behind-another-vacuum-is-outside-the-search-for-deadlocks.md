# A VACUUM behind another is outside the search for deadlocks

- **How it showed.** With an advisory lock in the cycle, three sessions wait for ever.
- **Cause.** The turns of compactions have a lock manager of their own.
- **Fix.** None yet.
- **Tests.** `bugs/hang/vacuum-behind-another-vacuum-is-outside-the-search-for-deadlocks.py`, which still shows it.
- **Cost.** None.
