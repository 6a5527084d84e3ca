# A polled advisory lock holds off a drain

**Open.** An independent review found it.

**Shows.** Jobs take turns under an advisory lock, each for 0.3 s, and wait for it in a procedure that polls `pg_try_advisory_lock`. A drain of the leader's host had not ended after 150 s.
Its pauses stopped another session's reads for 5, 5, 10, 20 and 30 s. Nothing fails, and nothing is lost.

**Likely cause.** The pause holds back the holder's unlock, and waits for the pollers' transactions. [A holder gets a pass](bug-a-contended-advisory-lock-holds-off-a-drain-and-stops-every-client.md)
only if `awaited_advisory_holders` finds a queue at its lock, and a refused try leaves none.

**Not tried.** A lock could remember the open transactions that it has refused, and count them as waiting.

**Test.** `hang/a-polled-advisory-lock-holds-off-a-drain.py`.
