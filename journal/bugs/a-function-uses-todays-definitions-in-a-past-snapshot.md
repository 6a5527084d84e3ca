# A function used today's definitions in a past snapshot

**Found by.** An independent test of clients.

**Seen.** A volatile PL/pgSQL function computed December's tax at today's rate.

**Cause.** Its expressions were bound in the transaction's view, without the session's moment.

**Fix.** Statements and expressions both get their view from `at_sessions_moment`.

**Test.** The reproduction.

**Cost.** None.
