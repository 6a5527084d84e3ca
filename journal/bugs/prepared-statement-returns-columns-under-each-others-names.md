# Prepared statement returns columns under each others names

- **Seen:** A prepared statement sent reordered columns under their old names.
- **Cause:** The protocol's Execute compared only types.
- **Fix:** It shares one check with SQL's EXECUTE, of names, types and row types.
- **Test:** The reproduction of this name.
- **Cost:** None.
