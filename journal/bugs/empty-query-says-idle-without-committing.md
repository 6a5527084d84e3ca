# Empty query says idle without committing

- **Seen:** An empty query reported an idle session and left a write uncommitted.
- **Cause:** Only a last statement ended the transaction.
- **Fix:** An empty query string ends it too.
- **Test:** The reproduction of this name.
- **Cost:** None.
