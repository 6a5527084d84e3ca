# An Iceberg partition of truncated bytes is pruned though it has the row

**Found by** an independent test.

**How it showed.** A look-up found nothing for one binary value in 256.

**Cause.** The prefix and one byte 0xff stood for the partition's highest value, which holds only for UTF-8.

**Fix.** The bound is known to be a prefix, and rules out no value that begins with it.

**Test.** `crates/cli/tests/bugs/loads/an-iceberg-partition-of-truncated-bytes-is-pruned-though-it-has-the-row.py`

**Cost.** None.
