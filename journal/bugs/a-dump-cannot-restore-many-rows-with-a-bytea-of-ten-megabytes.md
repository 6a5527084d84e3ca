# A dump could not restore many rows with a `bytea` of ten megabytes

- **Found by** a review of the fix of long lines.
- **How it showed.** COPY gave 53200 for twelve such rows on an idle cluster.
- **Cause.** Each motion lets one oversize batch wait beyond its budget. So a segment held the piece that it was parsing, the next one, and rows from the other parsers, each with its copies.
- **Fix.** A piece of over 8 MiB ends its round, and the next round begins when that one has ended. So a load has one long piece in the cluster at a time, in any format.
- **Test.** The reproduction of this name. Twelve rows of 16 MB of random bytes loaded too, in 8.5 s on a development build, and so did 40 of 3.9 MB.
- **Cost.** Rows with lines of over 4 to 8 MiB load one after another, and each leaves a file of its own.
