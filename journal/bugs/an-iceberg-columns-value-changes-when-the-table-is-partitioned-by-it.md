# An Iceberg column's value changes when the table is partitioned by it

**Found by** an independent test.

**How it showed.** A `float` declared `double precision`, or a `binary` declared `text`, had another value in a partition than in a file.

**Cause.** A partition's value, and a default, were spelt and then parsed as the declared type.

**Fix.** The plan carries each field's type. A value gets that type first, and then the declared one by the code that converts files ([why](../iceberg.md#one-value-for-each-field)).

**Test.** `crates/cli/tests/bugs/loads/an-iceberg-columns-value-changes-when-the-table-is-partitioned-by-it.py`

**Cost.** A field in the plan, which a segment of release 0.5 skips. It keeps the old readings until it is upgraded. Pairs of types that give 42804 for a file now give it for a partition too.
