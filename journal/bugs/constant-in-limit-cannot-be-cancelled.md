# A constant in LIMIT cannot be cancelled

- **Seen:** A costly constant in LIMIT was computed to its end, whatever statement_timeout or a cancel request said.
- **Cause:** The binder computes it in place, and never waits meanwhile.
- **Fix:** Every expression that the binder computes asks the statement's guard at its [preemption points](../preemption.md).
- **Test:** The reproduction of this name.
- **Cost:** None.
