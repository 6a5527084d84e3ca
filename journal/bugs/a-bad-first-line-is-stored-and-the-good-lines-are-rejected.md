# A bad first line was stored, and the good lines were rejected

**Found by** an independent test of loading. Beneath `day=5`, under a reject limit, a first line with a field too many or too few turned the file inside out.

**Cause.** That one line decided whether the file lacks its folders' columns, though any line may be bad.

**Fix.** The rows of the first piece vote (`WidthVote`). The count goes on to the end of the file, and a tie or another outcome fails the load.

**Tests.** The reproduction of this name, and `bugs/loads/a-load-guesses-from-a-files-start-and-commits-the-guess.py`.

**Cost.** The reader counts every row's fields, but only in a file without a header, beneath such a folder and under a reject limit. That was not timed.
