# A condition fails for an Iceberg row that an equality delete removed

**Found by** an independent test.

**How it showed.** `WHERE code::int > 15` gave 22P02, and quoted a deleted value.

**Cause.** Conditions were pushed beneath the anti join that applies the deletes. A narrower declared type was converted there too.

**Fix.** A barrier stands above the join. Narrower integers, `numeric` of the same or a larger scale, and `varchar(n)` are cast above it. Other conversions that can fail, such as a string to `uuid` or one that would round, still see deleted rows.

**Test.** `crates/cli/tests/bugs/loads/a-condition-fails-for-an-iceberg-row-that-an-equality-delete-removed.py`

**Cost.** Conditions that can fail run after the join, on more rows.
