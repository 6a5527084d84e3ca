# A value padded with a vertical tab was refused

**How it showed.** `E'\x0b12'::int` gave 22P02, and so did COPY, where PostgreSQL reads 12. An independent review found it. Floats, numerics, booleans, dates and intervals were alike.

**Cause.** Rust's ASCII white space leaves out the vertical tab, and C's does not.

**Fix.** Those readers use C's. **Test.** The reproduction. **Cost.** None.
