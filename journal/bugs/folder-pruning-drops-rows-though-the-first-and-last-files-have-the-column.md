# Folder pruning dropped rows though the first and last files had the column

**Found by** an independent test of loading. `WHERE day = 2` gave one row of three, where any other query gave 55000.

**Cause.** The deciding files were the ends of the pruned list, so each query decided otherwise.

**Fix.** The table's own ends are found by listings that enter only the outermost folder of each level, and move inwards past folders without rows.

**Tests.** The reproduction of this name.

**Cost.** A query that prunes makes one or two more narrow listings, and two more for each folder's column that the files have themselves. After 32 empty folders at each end it lists them all.
