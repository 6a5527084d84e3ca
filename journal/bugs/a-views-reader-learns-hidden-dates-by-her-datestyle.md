# A view's reader learned hidden dates by her DateStyle

- **Found by:** an independent review of rights.
- **How it showed:** Under DMY, the rows of those who were born after the 12th were missing from a view that leaves out the date. Without a reject limit the query failed.
- **Cause:** Every column of a text file was read by the reader's settings.
- **Fix:** For a role that reads by another's right, unused dates are not converted. Under a reject limit they must be, so there a text whose reading depends on the order fails the query, unless the order is the database's or a definer's. Reading by the database's order regardless would have silently misread files that sessions read rightly today. Refusing every other order would have refused ISO dates too.
- **Test:** `bugs/rights/a-views-reader-learns-hidden-dates-by-her-datestyle.py`.
- **Cost:** Such a reader of day-first files needs `ALTER DATABASE ... SET DateStyle`. [Dates that the query uses](a-views-reader-makes-a-query-fail-for-a-date-in-a-hidden-row.md) were mended later. Each date that is not plain ISO is read twice for her.
