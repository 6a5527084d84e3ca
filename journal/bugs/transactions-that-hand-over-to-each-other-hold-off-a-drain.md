# Transactions that hand over to each other hold off a drain

**Mended in 0.5.0**, where [transactions outlive their leader](the-loss-of-the-leaders-host-rolls-back-other-coordinators-transactions.md). The rest of this page is of 0.4.0.

**Shows.** A client ends its transaction on one connection only when it has begun the next on another. A drain of the leader's host never ends, and its pauses hold everyone for up to 30 s of each minute. Nothing fails.

**Cause.** A change of leader fails open writes, so the drain needs a moment without any. This client leaves none, whatever is held back or let through.

**Why it stays.** Only passing open transactions to the next leader would mend it, with their locks, gates and unprepared work. The commit protocol rests on a transaction ending with its term (argument 4).
Giving up a pause as soon as all open transactions are idle would spare the others, but then no drain would outlast clients that think between statements. Stop such a client, and the drain ends.
Rolling such a transaction back when a pause runs out would end the drain, but a drain promises to fail no statement that has begun. Answering the held BEGIN without starting its transaction
does not help either, since this client waits for a write in it.

**What failed.** `ed811e27` ceased to wait for a connection whose transactions had twice in a row lain idle through a pause and ended within 0.4 s after it. The reproduction's drain then ended in 12 s.
But that connection got 40001, and the evidence was only timing: a client that thinks for about a second between statements could meet it by chance. It was undone.

An independent test of the promises met it with clients that only export and import snapshots, in an upgrade while 0.3.0 still led. That drain gave up after 240 s.

**Test.** The reproduction.
