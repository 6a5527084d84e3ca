# A JSON key with a capital outside ASCII loaded as NULL

**Found by** an independent test of loading. `État` did not find the column `état`, and the load succeeded.

**Cause.** Keys, footers, folders and headers each compared names in their own way, and all ignored case only in ASCII.

**Fix.** All four use `copy/src/names.rs`. Full case folding was passed over, since it would match `masse` with `maße`.

**Tests.** The reproduction of this name, and the tests of that module.

**Cost.** The key `name` now also fills a column `"Name"`, as a Parquet column always did.
