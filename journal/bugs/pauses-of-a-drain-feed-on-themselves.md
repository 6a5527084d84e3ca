# The pauses of a drain fed on themselves

**Showed.** A client kept a transaction open on one connection until it had an answer on another. Each pause of a drain of the leader's host ran out, and stopped every client for longer than the last,
beyond 30 s, though no transaction needed a second. An independent review staged it with three such clients.

**Cause.** The transaction that the pause had kept open ended right after it, and counted in `TransactionAges` as a long one. That raised the next limit by half.

**Fix.** When a pause runs out, the age of what is still open is forgotten. It counts if it is still open after the rest that follows, which is as long as the pause.

**Cost.** A long transaction that ends during that rest teaches nothing, so a drain may need one more pause.

**What remains.** While such clients always overlap, each pause still runs out, after 30 s at most, and the drain waits. The server cannot tell which connection a transaction waits for. docs/deploy.md says so.

**Test.** `a_transaction_that_ends_as_soon_as_a_pause_has_run_out_earns_no_longer_one`. On a cluster it takes over four minutes to show: the fifth to seventh pauses lasted 30, 31 and 45 s, and now last 30 s each.
