# An open transaction filled a segment, and failed other queries

Each statement's bitmaps and zones stayed in the memory of both copies until the transaction ended, even if it had been rolled back to a savepoint.
They are now [paged as they are made](updates-under-an-old-snapshot-make-a-manifest-that-no-copy-can-load.md). What is left of a statement counts towards [the limit on files](many-small-files-fill-a-segment-and-every-query-fails.md),
which a long transaction meets before a short one does. The tests are the reproduction and `storage/tests/store/paging.rs`. No format changed.
