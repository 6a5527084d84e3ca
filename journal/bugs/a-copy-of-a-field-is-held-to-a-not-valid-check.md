# A copy of a field is held to a NOT VALID check

- **Found by** an independent test.
- **How it shows.** `b.weight := a.weight` gives 23514 for a stored value that fails its domain's NOT VALID check. PostgreSQL does not check a value that already has the domain.
- **Cause.** `Compiler::store` and `Frame::assign` guard by the target's domain, whatever the value's is.
- **Test.** `routines/a-copy-of-a-field-is-held-to-a-not-valid-check.py`, an expected failure.
- **Still open.** It is new since 0.5.0, and came when fields were guarded.
