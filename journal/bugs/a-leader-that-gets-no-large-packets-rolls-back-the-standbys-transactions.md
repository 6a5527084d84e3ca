# A leader that gets no large packets rolls back the standbys' transactions

- **Found by** an independent test.
- **How it showed.** It called both standbys silent and logged their forfeits, some seconds before it handed over.
- **Cause.** Their renewals queued behind a large message. Raft's small acknowledgements still passed, so the forfeits committed.
- **Still open.** Going by Raft's acknowledgements was tried, and failed in 2 runs of 50: they share the stalled connection until it is replaced.
  Asking whether both standbys fell silent together would miss the case in which only one sends anything large.
  Next to try: before a late standby is called silent, try its link on a new connection, and give it the full 25 s if only small packets pass.
- **Test.** The reproduction of this name.
