# A chain of portals overflowed the stack

- **Seen:** An independent review bound 3,000 portals, each a FETCH from the last, and fetched from the newest. The coordinator aborted.
- **Cause:** Since [FETCH begins a portal wherever it runs](function-cannot-fetch-from-a-portal.md), each began the next within itself.
- **Fix:** More than 16 within each other give 54001.
- **Test:** `a_long_chain_of_portals_that_fetch_from_each_other_is_refused`.
- **Cost:** None. Before, even two failed.
