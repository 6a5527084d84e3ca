# ON UPDATE missed a key that became an equal but other value

- **Found by** an independent test of writes.
- **How it showed.** A key went from `30 days` to `1 mon`, and the rows that referred to it kept `30 days`.
- **Cause.** A key counted as changed only if the two values were distinct.
- **Fix.** A referenced key is compared exactly, for hints too. A referencing column is still compared by equality, as in PostgreSQL.
- **Tests.** `on-update-cascade-misses-a-key-that-becomes-an-equal-but-other-value.sql`, and `sql/scripts/equal_referenced_keys.sql`.
- **Cost.** Changed keys of such types are also compared as text.
