# A wait that had timed out still closed a deadlock

**Showed.** `keys::a_write_that_gives_up_waiting_for_a_sequence_keeps_no_lock` failed once in CI, and then once in 48 runs on a busy machine.
A write on a standby had failed with 57014 while it waited for a sequence. The sequence's holder then wrote to the same table, and got 40P01. Nothing was lost or wrong.

**Cause.** There were two races. A session waited for the leader to hear of its rollback before it sent ReadyForQuery, but it had flushed the error by then, and many drivers
act on the error alone. And the leader's request that waited for the sequence shared the transaction, so the locks outlived the lease until that request's cancel arrived.

**Fix.** The error waits for the rollback too, for up to 5 s instead of 1. The end of a lease frees the transaction's locks and waits at once.

**Test.** `a-wait-that-has-ended-still-closes-a-deadlock.py` drops the standby's packets to the leader for a second, which stages the first race. A unit test in `lease_table.rs` stages the second.

**Cost.** On a standby, the error of a transaction that had locks comes one round trip later. If no leader answers, it comes up to 5 s later, and the 40P01 is then still possible.

**What the fix broke.** A standby that is cut off gives up on its leader after 26 s, and the error then waited 5 s more for a rollback that nobody could confirm.
That passed the 30 s which `faults --stalls standby_is_cut_from_the_leader` allows. Without a link, the wait is one second again.
