# Explain of a view prints the common values of a hidden column

- **Seen:** EXPLAIN of a view printed a hidden column's commonest value.
- **Cause:** One rule makes a filter out of statistics.
- **Fix:** EXPLAIN plans without that rule unless the role may read every table in the query.
- **Test:** The reproduction of this name.
- **Cost:** For such a role EXPLAIN may show another plan than the query gets.
