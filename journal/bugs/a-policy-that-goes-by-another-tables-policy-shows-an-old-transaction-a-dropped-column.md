# A policy that goes by another table's policy showed a dropped column

- **Found by** a review of the fix.
- **How it showed.** A column was dropped, and the policy of a table that the first one's policy reads was widened. An old transaction read the column in the new rows.
- **Cause.** The new search for questions about rights passed over row security, and handlers that catch a denial.
- **Fix.** Both count as questions.
- **Test.** The reproduction of this name.
- **Cost.** Such policies give 40001 after any grant beside any DDL.
