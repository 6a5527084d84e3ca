# A pattern with a caret loaded just the excluded files

**Found by** an independent test of loading. `depot_[^0].csv` loaded depot 0 alone.

**Cause.** The `glob` crate negates only by `!`.

**Fix.** `glob_of`, which serves folders and buckets, respells the caret. It refuses `[[:digit:]]`, which the crate misread likewise.

**Tests.** The reproduction of this name, and `bugs/loads/a-load-guesses-from-a-files-start-and-commits-the-guess.py`.

**Cost.** None.
