# To char shifts by the zeros after v

**How it showed.** `to_char` and `to_number` shifted by the zeros after V.

**Cause.** Every digit after V counted.

**Fix.** Only nines do, and a zero is one more whole digit. It costs nothing.

**Test.** `bugs/regressions/to-char-shifts-by-the-zeros-after-v.sql`, and `scripts/rare_arguments.sql`.
