# A write set that the mirror had no room for stalled other commits

The mirror held the transaction's zones already, and had no room to decode them again at COMMIT. The primary sent the write set again and again, so the leader took the mirror for stalled.

The mirror now pages a transaction's work, so the reproduction commits. If a mirror still refuses a write set for want of memory for 2 s, that transaction fails with 53200, and the mirror is not blamed.
The cost is that such a commit no longer waits for another mirror. No format changed. The tests are the reproduction and, for the refusal, `a_mirror_that_keeps_lacking_memory_fails_the_transaction_and_is_not_taken_for_stalled`.
