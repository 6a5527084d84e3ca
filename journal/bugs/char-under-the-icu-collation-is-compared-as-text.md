# A char(n) under the ICU collation was compared as text

Found by an independent test of queries. Under "und-x-icu" a `char(n)` was both equal to `'ab   '` and less than it, and `min`, `max`, `greatest` and `least` gave a text.

- **Cause.** Each operand became a sort key before the two types were reconciled, and a key always turned back into a text.
- **Fix.** Keys are made of the operands of the ordinary comparison. A key turns back into the `character` type that it was made of, for `mode` and `percentile_disc` too.
- **Test.** The regression script of this name, and `icu_collation.sql`.
- **Cost.** An extreme of `bpchar` values without a length makes two keys of each, to keep its blanks. `mode` and `percentile_disc` of such values lost them, as did `greatest` and `least` of volatile ones. Those give 0A000.
