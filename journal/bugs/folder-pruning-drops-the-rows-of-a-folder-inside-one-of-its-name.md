# Folder pruning dropped the rows of a folder inside one of its name

- **Found by** an independent test of writes and loads.
- **How it showed.** A file under `day=2/day=1` had day 1, but `WHERE day = 1` left it out.
- **Cause.** The innermost folder gives the value, and `day=2` is never listed.
- **Fix.** Such a file is treated like one whose own column contradicts its folder: a listing that meets it gives 55000 (`check_nested_folders`). So no query shows a row that another passes over. A table whose deciding file is nested too is never pruned, and is read as before.
- **Rejected.** Listing beneath skipped folders gives up most of what skipping saves in a large lake. Letting the outermost folder give the value changes the rows of tables that are nested throughout.
- **Test.** The reproduction of this name.
- **Cost.** A full scan of such a table fails until the folder is moved. A query that passes over the outer folder does not see the file, and so gives no error. COPY is unchanged.
