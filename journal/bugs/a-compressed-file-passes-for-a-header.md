# A compressed file passed for a header

**How it showed.** With HEADER, a gzip file that was cut to one byte, or a zstd file to three or fewer, gave `COPY 0`. Under a reject limit, so did a small file that was compressed twice.
An independent review of [the refusal of other compressions](a-file-of-another-compression-is-read-as-text.md) found it.

**Cause.** Only whole signatures were looked for, and only in the stored bytes.

**Fix.** A file that ends inside the signature of gzip or zstd gives 22P04. One byte may be honest text, as `(` is, so then the name must end in `.gz` or `.zst` too.
Signatures are also looked for in what was decompressed, and those of LZMA, lzop and compress are known.

**Test.** The reproduction.

**Cost.** None. An empty file still has no rows, whatever its name.
