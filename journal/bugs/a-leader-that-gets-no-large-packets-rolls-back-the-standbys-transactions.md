# A leader that gets no large packets rolls back the standbys' transactions

- **Found by** an independent test.
- **How it showed.** It called both standbys silent and logged their forfeits, some seconds before it handed over.
- **Cause.** Their renewals queued behind a large message. Raft's small acknowledgements still passed, so the forfeits committed.
- **Fix.** A late standby's link is tried on a new connection. If only small packets pass it is not silent, since the fault may be at either end. It keeps its link for the full 25 s. Asking whether both standbys fell silent together would have missed the case in which only one sends anything large. Going by Raft's acknowledgements was tried, and failed once in twenty runs: they share the stalled connection until it is replaced.
- **Test.** The reproduction of this name.
- **Cost.** A standby that cannot send large packets keeps its locks for up to 25 s.
