# A whole file counted as one bad row, and was logged as loaded

**Found by** an independent test of loading. A JSON array, objects without line feeds and Hadoop's Snappy each passed a limit of 1 percent with half of the load's rows missing.

**Cause.** Rows were sought only behind CR and LF, other compressions were known only by a list of signatures, and the log took every file of a round.

**Fix.** All text passes `Splitter::check_start`. It refuses data whose lines are mostly binary, whatever made them, and data that is one line of many rows' fields. A bad JSON line that holds several objects fails the load, and a bad line of over 1,600 fields counts once for each row's worth.
Segments report how many rows each file gave, and a file whose rows were all rejected is not logged.

The same check settles two suspicions. Parquet that was read as CSV with HEADER is refused as Parquet, and UTF-16 and zlib are named. Lines that end in CR alone still give 22P04, which loses nothing: reading them would need every search for a row's end to change.

**Tests.** The reproduction of this name, and `bugs/loads/a-load-guesses-from-a-files-start-and-commits-the-guess.py`.

**Cost.** A job's report gains the skippable field `file_yields`. While segments of release 0.3 take part, a wholly rejected file is noticed only if its whole round gave no row. Two objects on one line used to be one rejected row.
