# A polled advisory lock held off a drain

**Showed.** Jobs took turns under an advisory lock, and waited for it in a procedure that polls `pg_try_advisory_lock`. A drain of the leader's host had not ended after 150 s, and its pauses stopped others for up to 30 s.
An independent review found it.

**Cause.** The pause held back the holder's unlock, and waited for the pollers. [A holder got a pass](a-contended-advisory-lock-holds-off-a-drain-and-stops-every-client.md) only if its lock had a queue.

**Fix.** A lock remembers a refused try for a second, and its holders get passes meanwhile. They do only while some transaction is over half a second old, so idle sessions that try each other's locks cannot keep each other going.

**Test.** `upgrades/a-polled-advisory-lock-holds-off-a-drain.py`. **Cost.** None.
