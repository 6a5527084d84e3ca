# Suspicions about files that did not show

**Files as people save them.** A CSV of three rows was loaded in 72 forms, and two lines of JSON in 48: other line ends, separators, titles, blank rows, and spellings of numbers and dates.
69 of the CSV files gave PostgreSQL 15's rows, or its SQLSTATE and message. That includes a row of bare commas, which loads as NULLs. The other three are refused with their cause: lines that end in CR alone, and a numeric `NaN` or `inf`.
No form of the JSON was misread. Twelve were refused, each with its line.

Parquet that is read as CSV, UTF-16 and zlib are [settled elsewhere](a-whole-file-counts-as-one-bad-row-and-the-file-log-then-skips-it.md).
