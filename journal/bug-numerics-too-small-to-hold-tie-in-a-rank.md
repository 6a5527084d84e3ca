# Numerics too small to hold tie in a rank

**Still open.** `rank() OVER (ORDER BY exp(-age))` ties all the rows whose key is under 1e-38, as it did on 220bd883. So does the ORDER BY of a subquery or an aggregate.

Failing with 22003 would also refuse every ranking in which only the first rows matter, and those are right. A statement's own ORDER BY does [fail if such a key reaches its result](bug-small-numerics-become-zero.md).
The cure is a numeric with an exponent, which was not tried.
