# A view's reader made a query fail for a date in a hidden row

- **Found by** the work on [dates in hidden columns](a-views-reader-learns-hidden-dates-by-her-datestyle.md), which left this case.
- **How it showed.** A barrier view hides a row of an external table. Under DMY its reader got 22008 if that row had `12/25/1980`, and her rows if it had `12/05/1980`.
- **Cause.** The scan converts each date that the query uses by the reader's DateStyle, before the view's condition.
- **Fix.** Behind a barrier, as under a reject limit, a date whose spelling depends on the order gives 42501 if hers is not the database's. So does `05/05/1980`, or she would learn that its day is its month.
- **Rejected.** Reading by the database's order would silently misread files that are read rightly today. Converting only the rows that pass does not help if the view's own condition reads the date: her order would then choose the rows.
- **Test.** The reproduction of this name.
- **Cost.** Such a reader of day-first files needs `ALTER DATABASE ... SET DateStyle`. She can still learn that some row spells a date in that way.
