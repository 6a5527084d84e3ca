# A column's collation changed what its domain accepts

- **Found by** an independent test of definitions and rights.
- **How it showed.** `login COLLATE "C"` took a value that a cast to `login` refused.
- **Cause.** A domain's check was bound as one of the table's, so VALUE had the column's collation.
- **Fix.** It has the database's, for writes and for validations.
- **Tests.** The reproduction of this name.
- **Cost.** None.
