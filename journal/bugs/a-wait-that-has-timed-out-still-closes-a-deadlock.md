# A wait that has timed out still closes a deadlock

This is open.

- **How it showed.** `keys::a_write_that_gives_up_waiting_for_a_sequence_keeps_no_lock` failed once in CI, and then once in 48 runs on a busy machine.
  A write on a standby had failed with 57014 while it waited for a sequence. The sequence's holder then wrote to the same table, and got 40P01. Nothing was lost or wrong.
- **Likely cause.** A transaction that is dropped tells the leader without waiting for an answer, so its client can hear of the failure while the leader still has its lock and its wait.
  The search for deadlocks runs as soon as a new wait begins.
- **Why it is not mended.** The error would have to wait for the leader to end the transaction. It was found too late for that change to be tested, and none was tried.
- **Test.** That test, which is unchanged and mostly passes. The moment has not been staged.
