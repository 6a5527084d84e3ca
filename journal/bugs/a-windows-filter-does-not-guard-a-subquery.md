# A window's FILTER did not guard a subquery

Found by an independent test of queries. A subquery in the argument divided by zero for a row that the FILTER dropped.

- **Cause.** Guards were read only from the filters of groupings. A FILTER that was a subquery itself guarded nothing even there, since it was joined after the argument's.
- **Fix.** Windows and groupings share `behind_its_filter`, and an aggregate lists its filter before its arguments.
- **Test.** The reproduction of this name, and `needless_rows.sql`.
- **Cost.** Nothing beyond that of any guarded subquery.
