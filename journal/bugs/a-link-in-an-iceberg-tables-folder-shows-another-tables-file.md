# A link in an Iceberg table's folder shows another table's file

**Found by** an independent test.

**How it showed.** Metadata named a file through a link to another table's folder, and the table showed its rows.

**Cause.** The file and the table's folders were compared by their spellings.

**Fix.** Both are compared by where they really are. A file that does not exist is judged by the last folder above it that does.

**Test.** `crates/cli/tests/bugs/loads/a-link-in-an-iceberg-tables-folder-shows-another-tables-file.py`

**Cost.** One more resolution of each file's path. A table whose `data` is a link must name that folder in LOCATION. A link that is changed between the listing and the read is not checked again.
