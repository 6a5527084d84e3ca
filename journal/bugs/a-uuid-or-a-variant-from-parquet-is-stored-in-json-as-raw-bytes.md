# A UUID or a variant from Parquet was stored in JSON as raw bytes

**Found by** an independent test of loading. A UUID in a struct became hexadecimal `bytea`, and a VARIANT its inner encoding.

**Cause.** Nested values were typed by Arrow's storage types alone.

**Fix.** `parquet/leaves.rs` reads each leaf's logical type from the file's schema, so UUID, JSON and ENUM arrive as such. A VARIANT, which was never among the types that are read, gives 0A000.

**Tests.** The reproduction of this name, and `bugs/loads/a-load-guesses-from-a-files-start-and-commits-the-guess.py`.

**Cost.** A nested JSON value is now embedded, and no longer a string.
