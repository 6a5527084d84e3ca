# An ALTER that looked values up stored NULL in the rows that came meanwhile

**How it showed.** `ALTER ... TYPE int USING country_id(country)` stored NULL in every row that was inserted while it ran. An independent test of ALTER found it.

**Cause.** The second pass narrowed every scan of its plan to the new files, that of the function's table too.

**Fix.** The binder names the scan of the altered rows, and only that one is narrowed. A check's scan is narrowed as it is bound.
New files do stand for new rows here, in every copy of a replicated table: the ALTER holds the table's `Modify` lock from before its first pass, and every compaction, patch and move needs a lock that conflicts with it.

**Test.** The reproduction, and `later_rows::`.

**Cost.** None.
