# Cursor skips the rows of a cancelled fetch

- **Seen:** A cursor went on past the rows of a cancelled FETCH.
- **Cause:** The rows were dropped with the statement, and the cursor did not know.
- **Fix:** The session notes the cursor from the start of a FETCH until its rows have been sent. Any failure in between makes later ones give 55000.
- **Test:** The reproduction of this name.
- **Cost:** None.
