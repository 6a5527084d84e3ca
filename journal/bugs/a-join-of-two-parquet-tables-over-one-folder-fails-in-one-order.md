# A join of two Parquet tables over one folder failed in one order

**Found by** an independent test of loading. It gave 55000 if only the second table had the folders' column.

**Cause.** Tables over the same files share a listing, which looked only at the first table's columns.

**Fix.** It looks at those of all the tables that share it.

**Tests.** The reproduction of this name.

**Cost.** None.
