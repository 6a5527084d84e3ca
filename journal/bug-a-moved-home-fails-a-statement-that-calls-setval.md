# A moved home fails a statement that calls setval

**Open.**

**Shows.** `gp_move_home` moved a primary while `SELECT setval(...) FROM t` was reading it. The statement got `40001`, "segment 4 lost its primary", though nothing had failed. An independent review found it.
220bd883 answers, since it ran such a statement again, which could repeat the call.

**Likely cause.** Only a drain waits for the reads of a former primary before it drops that copy. Other reads are run again unseen.

**Test.** `promise/a-moved-home-fails-a-statement-that-calls-setval.py`.
