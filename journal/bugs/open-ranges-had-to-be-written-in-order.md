# Partitions without a START or an END had to be written in order

**How it showed.** Cloudberry's regression SQL has `(START (10), START (5), START (50) END (60))`, which failed with 42P17. So did a DEFAULT PARTITION between two such ranges.

**Cause.** An open side was closed at the neighbour in the list, and not at the neighbour by value. The result was always an error, and never other bounds.

**Fix.** The ranges are sorted to find their neighbours. Their numbers still follow the list.

**Test.** `partitions::a_range_without_a_start_or_an_end_meets_its_neighbour_in_whatever_order_they_are_written`.
