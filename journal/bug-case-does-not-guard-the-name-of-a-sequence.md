# CASE does not guard the name of a sequence (open)

**Shows.** `CASE WHEN id > 100 THEN nextval(name) ELSE 0 END` fails with 42P01 if the computed name means nothing, though no row takes the branch.
If `name` is a variable of a SECURITY DEFINER function, its caller reads the value in the message. PostgreSQL answers.

**Cause.** The binder looks the sequence up. It [hides the message](bug-a-call-that-no-row-needs-tells-its-hidden-argument.md) only if a call was made beforehand.

**Still open.** An independent review found it, and no fix has been tried. A bad count in such a branch's LIMIT fails in PostgreSQL too, with the same message.

**Test.** `promise/case-does-not-guard-the-name-of-a-sequence.sql`, an expected failure.
