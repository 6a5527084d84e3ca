# DROP FUNCTION CASCADE failed on a partition's own check

It was real: only tables were searched for checks that call the function, so the drop gave 2BP01 even under CASCADE.
`catalog/removal.rs` searches partitions too. The script `columns_of_partitions.sql` shows it. It costs nothing.
