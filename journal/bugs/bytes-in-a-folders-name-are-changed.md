# Bytes in a folder's name were changed

**How it showed.** pyarrow partitioned by the four bytes `\101`, and the load stored the one byte `A`. DuckDB's `\xAB12`, three bytes, became two. An independent review found it.

**Cause.** The name was read with PostgreSQL's escapes. Arrow and Spark write the bytes themselves, and DuckDB writes `\x` before each one that it does not print.

**Fix.** The writer that the file's footer names decides, and PostgreSQL's spelling remains for the others.
A person may have named the folder, so a value that is also PostgreSQL's hexadecimal, for other bytes, is refused with 22P02.
Taking every name for raw bytes would have changed DuckDB's values.

**Test.** The reproduction. The spellings of pyarrow and DuckDB were taken from their output, but Spark was not run.

**Cost.** Around files of those writers, a folder that was named by hand in hexadecimal is now refused, and around Arrow's or Spark's, one with PostgreSQL's octal escapes is taken literally. Load the column as text, and cast it.

**What failed.** The first fix took octal escapes literally around DuckDB's files too, although DuckDB never writes a bare backslash. An independent review found that.
