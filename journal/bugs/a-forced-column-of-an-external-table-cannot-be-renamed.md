# A forced column of an external table could not be renamed

- **Seen:** By an independent review. Renaming or dropping a column that FORCE NOT NULL, FORCE NULL or FORCE QUOTE names gave 42P10.
- **Cause:** The options keep the names of columns, and ALTER TABLE left them as they were.
- **Fix:** They follow the column. An option that loses its last column is dropped, since an empty list means `*`.
- **Test:** `promise/a-forced-column-of-an-external-table-cannot-be-renamed.py`.
- **Cost:** None.
