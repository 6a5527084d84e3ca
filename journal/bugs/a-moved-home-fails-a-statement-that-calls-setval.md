# A moved home fails a statement that calls setval

**Shows.** `gp_move_home` moved a primary while `SELECT setval(...) FROM t` was reading it. The statement got `40001`, "segment 4 lost its primary", though nothing had failed. An independent review found it.
220bd883 answers, since it ran such a statement again, which could repeat the call.

**Cause.** After a switchover the former primary stays on as the mirror, and finishes its reads. Before a home copy replaced that mirror, the leader waited for reads that were sent to it as a mirror, but not for those from before. Only a drain did.

**Fix.** `restore_balance` waits for both kinds. That also spares such reads when roles go home after a failure.

**Cost.** A move, or a return home, now lasts until those reads have ended. An open cursor is such a read. The segment has two whole copies meanwhile, though `ledgerline status` says degraded.

**Test.** `layout/a-moved-home-fails-a-statement-that-calls-setval.py`.
