# DO NOTHING dropped a freed key beside another INSERT of its statement

- **Found by** a review of the fix for freed keys.
- **How it showed.** It did not wait for an open DELETE, and the table was left without the key.
- **Cause.** It told that no row was dropped by the count of inserted rows, which is kept for each table's name.
- **Fix.** If the statement has a write in WITH, it is taken to have dropped some. Looking for two targets of one name failed, since writes to one table share a target.
- **Tests.** The reproduction of this name.
- **Cost.** Such a statement may wait though it dropped nothing.
