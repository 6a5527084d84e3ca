# A handover rolled back a transaction that began during its election

**Showed.** On a starved machine, a client of the rolling upgrade's test got 40001, once. The test did not keep the message, as it does now.
The same kind of load then got "the leading coordinator was lost during the transaction" once in 187 upgrades and drains, on the successor, in an election of 16 ms.

**Cause.** A standby ended the drain's pause at any news of an election, and for the successor that is its own candidacy. Until its requests for votes arrived, the other two still
confirmed the old term. So a client that had been waiting could take a snapshot and begin its transaction with the old leader, and lost it a moment later.

**Fix.** The pause ends when somebody has won. A majority has then left the old term, so the snapshot with which every statement begins waits for the new leader.

**Test.** `upgrades/a-handover-rolls-back-a-transaction-that-begins-during-its-election.py` holds the requests for votes back. Slow flushes alone did not show it, since a voter raises its term before it flushes.

**Cost.** None: those clients would have waited for the election anyway. A standby's pause still lapses 5 s after the leader last asked for it.
