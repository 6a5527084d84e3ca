# Function ends its transaction through a prepared statement

- **Seen:** A function ran ROLLBACK through a prepared statement, and the session panicked.
- **Cause:** The test came before the name was looked up.
- **Fix:** It is part of `check_allows`, which every resolved statement passes.
- **Test:** The reproduction of this name.
- **Cost:** None.
