# A name of over 63 bytes loaded as NULL

- **Found by** an independent test of writes and loads.
- **How it showed.** A column that was declared with a JSON key's long name got NULL in every row. So it did from a folder, and from Parquet with FILL MISSING FIELDS.
- **Cause.** SQL truncates the column's name, and it was compared with the whole of the file's.
- **Fix.** Names that are alike once truncated match, after any that match in full. A tie between such names gives 42702.
- **Test.** The reproduction of this name.
- **Cost.** A column of just 63 bytes takes a longer key that begins with its name, if its own is missing.
