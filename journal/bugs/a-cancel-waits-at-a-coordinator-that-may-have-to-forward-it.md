# A cancel waits at a coordinator that may have to forward it

**Open.** It is what [an earlier fix](a-cancel-request-waits-for-a-leader.md) left.

**Showed.** An independent review stopped all hosts but the leader's, in a cluster at version 1. A cancel request for a statement there had no answer in the 5 s that psycopg waits.

**Cause.** At version 1, or while it is impaired, a coordinator forwards a new connection to whoever wins the election, and TLS runs unbroken to the leader. So it reads nothing until it has a leader, or has given up after 6 to 30 s.

**Fix.** None was tried. A peek would find a request that is sent in the clear, but not one inside TLS.

**Test.** `failover/a-cancel-waits-at-a-coordinator-that-may-have-to-forward-it.py`, which is expected to fail. It stages version 1. The impaired standby is known only from the code.
