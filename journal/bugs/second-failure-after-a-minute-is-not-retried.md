# A second failure after a minute was not retried

**Seen.** A cursor that had outlived one failover got 40001 from another, 65 s later.

**Cause.** Only rows sent or rounds kept began a new minute of retries.

**Fix.** So does an attempt that ran for over 20 s, unless it ended for an unavailable segment. A request to the leader that had waited over 5 s likewise gets a new 25 s.
An independent review found that this had no limit, so a VACUUM that failed late each time never ended. It now has the same one.

**Tests.** The reproduction; `a_long_try_begins_the_retries_afresh_but_not_for_ever`.

**Cost.** A statement that itself brings down a segment late in each attempt is run up to five times more. That is also the most
failures that earn a new minute in this way.
