# Binding cannot be cancelled, and holds a session thread

- **Seen:** An ORDER BY of 55,000 items ignored statement_timeout, and kept one of the threads that all sessions share.
- **Cause:** Binding and planning ran in place, and only their constants looked for a cancel.
- **Fix:** [Preemption](../preemption.md) wherever an expression is copied, compared or walked, or a plan is walked; and in the loops of GRANT, of naming a constraint, and of applying a transaction's definitions. The queue for long planning has gone.
- **Test:** The reproduction of this name.
- **Cost:** The time is still quadratic. PostgreSQL's own grammar has no preemption point, so a statement of a megabyte ends up to a second late.
