# Parse of a named statement drops the unnamed one

- **Seen:** A named Parse dropped the unnamed statement.
- **Cause:** It was removed whatever the name.
- **Fix:** Only an unnamed Parse replaces it.
- **Test:** The reproduction of this name.
- **Cost:** None.
