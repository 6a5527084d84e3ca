# A Parquet column or a folder with a capital outside ASCII loaded as NULL

**Found by** an independent test of loading. `BELØP` and `År=2025` found no column.

**Cause.** Case was ignored only in ASCII.

**Fix.** [One matcher of names](a-json-key-with-a-capital-outside-ascii-loads-as-null.md). It also composes accents, which macOS spells apart in the names of folders.

**Tests.** The reproduction of this name, and the tests of `copy/src/names.rs`.

**Cost.** None.
