# A guard that took the latest row went by old entitlements

- **Found by** a review of the fix.
- **How it showed.** A view showed a case to whoever its latest row named, found by DISTINCT ON or LIMIT. A former assignee read it under `ledgerline.as_of`.
- **Cause.** The gate took such a row for a value of one row.
- **Fix.** A row that DISTINCT ON, LIMIT, OFFSET or an ordered INTO has picked counts as a value of all the rows, like an aggregate.
- **Tests.** The reproduction of this name.
- **Cost.** A guard that tests such a row is refused in the past, unless its reader may read the table.
