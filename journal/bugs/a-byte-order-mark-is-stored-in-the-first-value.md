# A byte order mark was stored in the first value

**Found by** an independent test of loading. A spreadsheet's CSV without a header gave a first row that joined to nothing.

**Cause.** Only the readers of headers and of JSON dropped the mark.

**Fix.** The splitter drops it, and all text passes through that after any decompression. Marked data with letters outside ASCII is refused under another ENCODING. COPY TO quotes or escapes that character at the start of a line, so a dump keeps a value that really begins with it.

**Tests.** The reproduction of this name, and `bugs/loads/a-load-guesses-from-a-files-start-and-commits-the-guess.py`.

**Cost.** PostgreSQL stores the mark, and does not escape it. So a dump from there loses that character if a table's very first value begins with it.
