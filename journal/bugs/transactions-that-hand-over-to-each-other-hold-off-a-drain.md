# Transactions that hand over to each other hold off a drain

**Shows.** A client ends its transaction on one connection only when it has begun the next on another. A drain of the leader's host never ends, and its pauses hold everyone for up to 30 s of each minute. Nothing fails.

**Cause.** A change of leader fails open writes, so the drain needs a moment without any. This client leaves none, whatever is held back or let through.

**What would not do.** Passing open transactions to the next leader: the commit protocol rests on a transaction ending with its term (argument 4).
Giving up a pause as soon as all open transactions are idle: no drain would outlast clients that think between statements.
Answering the held BEGIN with 57P01: a client that connects again and retries, as it should, is held again.

**Fix.** A transaction that lies idle through a pause, and ends within 0.4 s after it, was waiting for it. Pauses of 0.9 s then follow, and after two such in a row the drain ceases to wait for that connection.

**Cost.** That connection's transaction fails with 40001, which is the one exception to a drain's promise to roll nothing back. The evidence is timing, so a client that idles in its transactions for about a second could meet it by chance,
but only while pauses keep running out.

**Test.** The reproduction.
