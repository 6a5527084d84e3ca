# Plpgsql function forgets the collation of its argument

**How it showed.** A PL/pgSQL function ignored the Unicode collation of its argument.

**Cause.** A variable keeps no collation.

**Fix.** Such a call is refused with 0A000, even if the body would not have changed any letter's case. Carrying the collation into variables was not tried.

**Test.** `bugs/wrong/plpgsql-function-forgets-the-collation-of-its-argument.py`.
