# Widening a column stopped a subscription

- **Found by** an independent test.
- **How it showed.** It blamed a missing row.
- **Cause.** Rows are followed by their text, and the decoder dropped the types, so 1.00 and 1.0000 met in one set.
- **Fix.** Types are part of a table's shape, and a new shape ends the set.
- **Test.** The reproduction of this name.
- **Cost.** None.
