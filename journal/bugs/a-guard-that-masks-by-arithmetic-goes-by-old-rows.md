# A guard that masks by arithmetic goes by old rows (open)

- **Found by** the work on [guards that aggregate](a-guard-that-aggregates-its-table-goes-by-old-entitlements.md), which left this case.
- **How it shows.** A barrier view shows `max(pay) * max(is_open::int)`. Once the row with the flag is deleted a clerk sees 0, but under `ledgerline.as_of` she sees the pay. The same mask by CASE does not leak.
- **Cause.** `sql/src/guards` takes arithmetic on aggregates for a report, unless the view asks who reads.
- **Tried.** Following each value through the view, which catches its other uses. By syntax, this mask cannot be told from a report.
- **Left to try.** In a barrier view or a definer, count arithmetic between two aggregates as a choice. That would refuse the past of ratios too, to a role that cannot read the table.
- **Test.** `past/a-guard-that-masks-by-arithmetic-goes-by-old-rows.py`, an expected failure.
