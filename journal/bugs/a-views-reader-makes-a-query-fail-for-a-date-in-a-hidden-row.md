# A view's reader makes a query fail for a date in a hidden row (open)

- **Found by** the work on [dates in hidden columns](a-views-reader-learns-hidden-dates-by-her-datestyle.md), which left this case.
- **How it shows.** A barrier view hides a row of an external table. Under DMY its reader gets 22008 if that row has `12/25/1980`, and her rows if it has `12/05/1980`.
- **Cause.** The scan converts each date that the query uses by the reader's DateStyle, before the view's condition.
- **Tried.** Unused dates are no longer converted. Reading by the database's order regardless was rejected, since it would silently misread files that are read rightly today.
- **Left to try.** Convert such a date only for the rows that pass the barrier.
- **Test.** `rights/a-views-reader-makes-a-query-fail-for-a-date-in-a-hidden-row.py`, an expected failure.
