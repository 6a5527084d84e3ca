# A file under a folder that names a column is misread

**Found by** an independent test.

**How it showed.** A file's column could contradict a folder that said `NULL`, named a `bytea` or was inexact. Under FILL MISSING FIELDS, fields shifted. Exports in `binary`, or by `"Day"` beside `day`, could not be loaded back.

**Cause.** Whatever was not certain was not checked. With short rows allowed, a file was always taken to have the folder's columns. A folder named every column of a like name.

**Fix.** A column must have one of the values that its folder may mean. Under FILL MISSING FIELDS, a file gives 22P04 unless some row is too long to lack it. A binary row may lack such columns. A folder names only the column that matches it best.

**Test.** `crates/cli/tests/bugs/loads/a-file-under-a-named-folder-is-misread.py`

**Cost.** A file's own column beneath a folder that is no value of its type now gives 55000.
