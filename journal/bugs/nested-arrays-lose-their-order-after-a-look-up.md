# Nested arrays lose their order after a look-up

**How it showed.** `string_agg` over `jsonb_array_elements(sections) section, jsonb_array_elements(section) line` listed an invoice's lines in another order,
if a subquery looked each one up in a large table. Over one array it kept the order.

**Cause.** `RowOrders` gave no order to a LATERAL set beside another set, so nothing restored it after a motion.

**Fix.** Such rows have the order of the outer set, and then of the inner one.

**Test.** `bugs/regressions/nested-arrays-lose-their-order-after-a-look-up.sql`.

**Cost.** An aggregate that collects such rows now sorts them. Two such queries took 1.5 and 1.6 times as long, though with a debug build against a release build.

**Not promised.** As for one set, the client and an uncorrelated LIMIT get no order. Nor has a set beside a table's rows, whose grouping shuffles it in PostgreSQL too.
