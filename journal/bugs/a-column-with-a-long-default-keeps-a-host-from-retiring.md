# A column with a long default keeps a host from retiring (open)

- **Found by** an independent test of the operator's tools.
- **How it shows.** A table with a row of over 32 MiB is never spread, so `retire` and `rebalance` never end.
- **Cause.** The mover sends whole rows through a motion, with their defaults spelled out, and `check_size` refuses such a row with 54000.
- **Tried.** [Smaller steps](a-step-that-runs-out-of-memory-is-repeated-unchanged.md) mended a default of 40 KB. They cannot help with one row.
  A higher limit for a single row was not tried: a frame holds 65 MiB, so it would pass the reproduction, and fail for a row with five more such columns.
  UPDATEs that fill a column at a time make such rows too. One of 35 MB cannot even be copied within its own segment of 256 MiB (53200), so no limit on motions would do.
- **The way out.** `retire` names the table. Once an UPDATE had shortened the rows, it ended by itself.
- **Left to try.** Move a row without the defaults that it never stored, or a column at a time. Refusing the ADD COLUMN would protect only new tables.
- **Test.** `layout/a-column-with-a-long-default-keeps-a-host-from-retiring.py`, an expected failure.
