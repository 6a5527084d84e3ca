# A SQL function of a grouping expression is refused

- **Seen:** A function that reads a table could not be called on a key that is an expression (42803), nor be in both DISTINCT ON and ORDER BY (42P10).
- **Cause:** The call becomes a subquery, which may use only keys that are plain columns, and each copy has a column of its own.
- **Fix:** The columns that compute a call's arguments may use any key. An item of DISTINCT ON that is spelled like one of ORDER BY that holds a subquery is that item.
- **Test:** The reproduction of this name, and `grouping_by_keys.sql`.
- **Cost:** None.
