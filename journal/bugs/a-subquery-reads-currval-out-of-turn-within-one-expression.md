# A subquery read `currval` out of turn within one expression

- **Seen:** `SELECT nextval('s') + (SELECT currval('s') + id FROM one)` read the earlier value. In `currval('s') + (SELECT nextval('s'))` and `nextval('s') || '-' || (SELECT nextval('s'))`, the subquery drew first. `setval` had no turn at all.
- **Cause:** A subquery is a join beneath its select list.
- **Fix:** In the statement's own list of one row, an operand that uses a sequence is computed beforehand if one to its right waits for a call that must follow it. A branch guards it as it does any such operand. No format changes.
  An expression is left alone if folding its constants would spare a call, and a list if it has an IN whose subquery is volatile.
- **What failed:** Doing so in every list. Generated statements then drew for a WITH query or a row of VALUES that a limit never reads, and otherwise beside an empty table. Those lists are [still open](a-subquery-reads-currval-before-the-nextval-to-its-left.md).
- **Review:** An independent review found that `nextval('s') + x + (SELECT nextval('s'))` drew though `x` was a constant NULL of FROM. A list is now left alone if its FROM or WHERE holds a NULL.
  And the WITH query of an INSERT counted as the statement's own list, so that beside an empty table it drew otherwise, or was refused. It no longer counts.
- **Test:** `regressions/a-subquery-reads-currval-out-of-turn-within-one-expression.sql`.
- **Cost:** The operand's row is stored before the subquery runs.
