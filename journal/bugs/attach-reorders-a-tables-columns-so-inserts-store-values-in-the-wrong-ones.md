# Attach reorders a tables columns so inserts store values in the wrong ones

**How it showed.** After ATTACH or EXCHANGE, an INSERT by position stored values in the wrong columns.

**Cause.** A partition had its table's list of columns.

**Fix.** A partition now keeps how its columns differ from its table's: their order, defaults and NOT NULLs (`OwnColumns`). Files know columns by number, so a table may now list them in another order than that of their numbers, and the catalogs then number them by position. Views and comments follow an attached table's columns to their new numbers, where views used to be refused and comments dropped.

**Tests.** `crates/cli/tests/bugs/definitions/attach-reorders-a-tables-columns-so-inserts-store-values-in-the-wrong-ones.py`, and the script `columns_of_partitions.sql`.

**Cost.** Format: the field `NamedPartition.own`, since version 3. Unset, it means the table's columns, as before. A table that was attached earlier has lost its order already.

Below cluster version 3, a table whose columns are in another order is refused (55000). The version is asked again after that refusal, since a raise between two questions would have let the table in without its order. `a_table_is_refused_or_keeps_its_order_of_columns_whenever_the_version_rises` stages each such moment.
