# A cancel waited at a coordinator that might have to forward it

It is what [an earlier fix](a-cancel-request-waits-for-a-leader.md) left.

**Showed.** With the other two coordinators stopped, a cancel request at an impaired standby had no answer in the 5 s that psycopg waits.

**Cause.** Such a standby forwards a new connection unread, since TLS runs unbroken to the leader. It waited for an election, or without a limit for the frozen leader's handshake.

**Fix.** Without a leader it reads the connection itself, since its next link judges its fitness afresh. That alone left the test failing, because the standby still took the frozen leader to be leading.
So the dial to the leader now has 3 s in all, after which a cancel is carried out and a login gets 57P03.

**Test.** `failover/a-cancel-waits-at-a-coordinator-that-may-have-to-forward-it.py`.
