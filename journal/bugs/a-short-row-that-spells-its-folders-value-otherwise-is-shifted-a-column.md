# A short row that spells its folder's value otherwise is shifted a column

**Found by** an independent test.

**How it showed.** Under FILL MISSING FIELDS, `x,t` beneath `k=true` put `t` into the column after `k`. So did a short row that contradicted its folder.

**Cause.** A short row voted that its file lacked the folder's column whenever its field there was not spelt as the folder's value.

**Fix.** No row can show that a file lacks the column if rows may be short. The file is read as having it, and gives 22P04 unless some row is too long to lack it, or none reaches its place. Comparing values instead of spellings lost, since it still shifts a row that contradicts its folder. So did release 0.5's rule, which shifts a file that lacks the column and happens to repeat its value.

**Test.** `crates/cli/tests/bugs/loads/a-short-row-that-spells-its-folders-value-otherwise-is-shifted-a-column.py`

**Cost.** A file without a header whose rows are all that short is refused, though release 0.5 read it if it agreed with its folder. A header or a list of columns gets round that.
