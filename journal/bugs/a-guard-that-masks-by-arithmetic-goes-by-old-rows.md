# A guard that masked by arithmetic went by old rows

- **Found by** the work on [guards that aggregate](a-guard-that-aggregates-its-table-goes-by-old-entitlements.md), which left this case.
- **How it showed.** A barrier view shows `max(pay) * max(is_open::int)`. Once the row with the flag was deleted a clerk saw 0, but under `ledgerline.as_of` she saw the pay.
- **Cause.** `sql/src/guards` took arithmetic on aggregates for a report, unless the view asked who reads.
- **Fix.** Each value knows its columns. Arithmetic on values of several rows is a choice if it joins two columns, or multiplies two stored values. Refusing only products was not enough, since a NULL blanks a sum or a quotient too.
- **Test.** `past/` has the reproduction of this name, and `cluster/undo/guards.rs` more shapes.
- **Cost.** A guard's ratio of two columns is refused in the past, unless its reader may read the table. A mean must stay, so a divisor that is made of `count(*)` alone can still blank a value.
