# A second failure after a minute was not retried

**Seen.** A cursor that had outlived one failover got 40001 from another, 65 s later.

**Cause.** Only rows sent or rounds kept began a new minute of retries.

**Fix.** So does an attempt that ran for over 20 s, unless it ended for an unavailable segment. A request to the leader that had waited over 5 s likewise gets a new 25 s; that part has no test.

**Test.** The reproduction.

**Cost.** A statement that itself brings down a segment late in each attempt is run up to five times more. That is also the most
failures that earn a new minute in this way.
