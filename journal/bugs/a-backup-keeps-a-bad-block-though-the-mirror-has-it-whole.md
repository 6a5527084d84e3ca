# A backup kept a bad block that the mirror had whole

**How it showed.** Each copy had another bad block of one file. Queries worked, and the restored table gave XX001. An independent test of backup and restore found it.

**Cause.** A repair took only whole files.

**Fix.** If no copy has the file whole, it is put together from sound blocks, as a query reads them, and checked against the file's checksum.

**Test.** The reproduction. **Cost.** None.
