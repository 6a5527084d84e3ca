# An export that was cancelled while it published appeared anyway

A cancel dropped the statement's future, while a blocking thread went on moving the files.

Publishing is now the statement's last step, and `Guard::defer_interruptions` keeps every guard around it from abandoning it, also inside a function. A routine that was interrupted meanwhile ends with 08007.
A move that fails waits for the copies under way and removes its files, or says 08007 if it cannot.

Test: the reproduction. Cost: like a commit, publishing cannot be cancelled. If it hangs, [a cancel ends only the wait](export-cannot-be-cancelled-while-its-folder-hangs.md).
