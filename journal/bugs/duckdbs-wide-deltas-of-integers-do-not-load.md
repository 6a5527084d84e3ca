# DuckDB's wide deltas of integers do not load

**Open.** An independent review found it.

**How it shows.** A file that DuckDB 2.0.1 wrote with `PARQUET_VERSION V2` gives 22P04, with `'min_delta' too large`, if neighbouring 32-bit integers are over 2^31 apart. Nothing is loaded.

**Cause.** DuckDB writes their differences in 33 bits, where they should wrap at 32. The Parquet library refuses that, and pyarrow cannot read the file either.

**Why it is not fixed.** The check is inside the library's decoder, and has no switch. It needs a change there, or a decoder of our own.

**Test.** The reproduction, which is expected to fail.
