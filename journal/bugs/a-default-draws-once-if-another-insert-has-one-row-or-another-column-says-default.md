# A default drew once if another INSERT had one row, or another column said DEFAULT

- **Found by** an independent test of queries.
- **How it showed.** A default that picks a random row gave all rows one value.
- **Cause.** Whether one draw will do, or must, was judged by the outermost INSERT alone, and by the DEFAULTs of all its columns.
- **Fix.** One row counts only if the statement has no other write. The limit of 100 DEFAULTs holds for each column by itself.
- **Test.** The regression of this name.
