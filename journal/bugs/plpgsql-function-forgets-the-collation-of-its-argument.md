# Plpgsql function forgets the collation of its argument

**How it showed.** A PL/pgSQL function ignored the Unicode collation of its argument.

**Cause.** A variable keeps no collation.

**Fix.** The call's collation goes with it, and marks each text variable as COLLATE would. Refusing every such call was tried first, and failed bodies that change no case. Where the collation is in doubt, only a change of case or a regular expression is refused.

**Test.** `bugs/queries/plpgsql-function-forgets-the-collation-of-its-argument.py`, and `scripts/call_collation.sql`.
