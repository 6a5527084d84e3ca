# Prepared statement reads its literals again under later settings

- **Seen:** A date in a prepared statement changed with DateStyle or TimeZone.
- **Cause:** The statement is bound anew at each run.
- **Fix:** It keeps the zone, the order of dates and the clock of its PREPARE, and its own literals are read by those. So `'now'` and `'today'` are fixed too, as in PostgreSQL.
- **Test:** The reproduction of this name, and `protocol::a_prepared_statement_keeps_the_dates_that_it_was_prepared_with`.
- **Cost:** PostgreSQL reads them again when DDL invalidates its plan, and Ledgerline never does.
