# Many small files filled a segment, and every query failed

Each file takes some 600 bytes that are never paged, and each partition as much again. Nothing bounded their number, so at last every statement failed with 53200.

`storage/src/footprint.rs` now counts files, partitions, unsettled deletes and the statements of open transactions. A large write fails with 54000 once they come to a third of the cap, and a small one at two fifths.
Queries, compaction, DROP and TRUNCATE are never refused, and a DELETE only if deletes are much of the trouble. The tests are the reproduction and `storage/tests/store/paging.rs`.

This is a limit, and the entries are not paged: a commit is applied while answering a heartbeat, which must not wait for a disk. At 256 MiB it allows 150,000 files, or 74,000 that each have a partition to themselves, where 417 GB takes 27,000.
The cost is that a segment could hold about twice as many before it failed. One that has more than the limit still opens and answers, but takes no new files until some go or the cap is raised. No format changed.
