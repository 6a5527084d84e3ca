# Deletes newer than a snapshot passed the cap

Deleting 70 million rows of a segment beside an open report took the primary past its cap, because those bitmaps were never paged.
They are now: [the updates under an old snapshot](updates-under-an-old-snapshot-make-a-manifest-that-no-copy-can-load.md) have the fix and its cost. The reproduction is the test.
