# A file of another compression was read as text

**How it showed.** `COPY ... CSV HEADER` of a small bzip2 file of 5,000 rows gave `COPY 0`. Under a reject limit, a file of bzip2, xz or zip counted as a few bad lines, and the statement succeeded.
An independent review found it. Greenplum's `gpfdist` reads bzip2, so tables that were moved from there name such files.

**Cause.** Whatever was not gzip or zstd was taken for text, and a header's bytes are not checked.

**Fix.** bzip2, xz, zip, 7z, LZ4 and framed Snappy are told by their first bytes, and refused with 0A000. No reject limit covers that.
Checking the header's encoding instead would not have helped under a reject limit, and would refuse Latin-1 headers that load today.

**Test.** The reproduction.

**Cost.** Such a file among good ones now fails a load that has a reject limit. A compression that has no signature, such as Brotli, is still read as text.
