# Folder pruning drops the rows of a folder inside one of its name

- **Found by** an independent test of writes and loads. It is open.
- **How it shows.** A file under `day=2/day=1` has day 1, but `WHERE day = 1` leaves it out.
- **Cause.** The innermost folder gives the value, and `day=2` is never listed.
- **Left to try.** List beneath skipped folders, which gives up most of what skipping saves in a large lake. Or let the outermost folder give the value, which changes the rows of tables that are nested throughout.
- **Test.** The reproduction of this name.
- **What failed.** a4012bbf8 had any listing that met such a folder give 55000. The WHERE still dropped the row in silence, since it never lists the outer folder, and a full scan that had been right was refused. A review of the fix undid it. Listing beneath skipped folders would be right, but the manual promises that they are not listed.
