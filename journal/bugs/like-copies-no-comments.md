# LIKE copied no comments

- **Seen:** By an independent review. `CREATE TABLE ... (LIKE t INCLUDING COMMENTS)`, or ALL, made a table without any, and said nothing.
- **Cause:** The option was never read.
- **Fix:** The comments on columns and checks are copied. One on a key is not.
- **Test:** `regressions/catalogs-forget-the-comments-that-like-should-copy.sql`.
- **Cost:** The copies count towards the catalog's size.
