# A row without a partition failed a COPY without its line

Only the insert looked for a row's partition, and by then its line was unknown and it could not be rejected.

The parser and the Parquet reader now look too, if the whole key is read and is stored as it is read. The error names the line, and under a reject limit the row is left out and logged, as in Greenplum.

Test: `a_row_without_a_partition_is_named_by_its_line_and_may_be_rejected`.
Cost, not measured: a load of a partitioned table finds each row's partition twice, and its plan lists the partitions twice.
Format: `CopyIn` gains the advisory field `partitions`. Without it, as at cluster version 1, the insert fails the load as before.
What failed: held inline, that field enlarged every plan node, and a planner test overflowed its stack. It is boxed.
