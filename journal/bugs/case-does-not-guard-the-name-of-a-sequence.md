# CASE did not guard the name of a sequence

- **Seen:** `CASE WHEN id > 100 THEN nextval(name) ELSE 0 END` failed with 42P01 if the computed name meant nothing, though no row took the branch.
  If `name` was a variable of a SECURITY DEFINER function, its caller read the value in the message. PostgreSQL answers.
- **Cause:** The binder looked the sequence up, and failed at once.
- **Fix:** If a computed name cannot be looked up, the lookup stays in the plan, and fails for the first row that needs it. So it is for `setval` and `currval`, and in a view. A quoted name fails at once, as before.
- **Test:** `regressions/case-does-not-guard-the-name-of-a-sequence.sql`, and `guarded_sequence_names.sql`.
- **Cost:** None.
