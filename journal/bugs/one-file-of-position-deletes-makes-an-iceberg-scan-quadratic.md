# One file of position deletes makes an Iceberg scan quadratic

**Found by** an independent test.

**How it showed.** `count(*)` of 2 million rows took 2.5 s of processor time, and of 8 million 35 s.

**Cause.** The whole delete file was decoded for each data file.

**Fix.** A scan reads it once for all of its later files, as far as their positions fit in 8 MiB, and skips row groups that name none ([why](../iceberg.md#a-delete-file-that-many-data-files-share)).

**Test.** `crates/cli/tests/bugs/loads/one-file-of-position-deletes-makes-an-iceberg-scan-quadratic.py`

**Cost.** Up to 8 MiB for each scan, if the query can spare it. Each segment still reads the file.
