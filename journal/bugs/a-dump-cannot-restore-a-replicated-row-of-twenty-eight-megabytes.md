# A dump could not restore a replicated row of twenty-eight megabytes

- **Found by** a review of [the fix of long lines](a-dump-cannot-restore-a-row-whose-line-is-over-thirty-megabytes.md).
- **How it showed.** On segments of 256 MiB, COPY gave 53200 for a replicated table's rows of 26 MB or more. For other tables it did so now and then from 30 MB. Such rows could be dumped.
- **Cause.** One segment both sends the row and stores it, and has 149 MiB to lend. `make_room` set aside three copies for each of those two steps at once. The packed copy for the other segments was held meanwhile, in a buffer that a header could make double.
- **Fix.** For a value of 16 MiB or more, a step that finds no room waits for its query's other steps, and a broadcast gives it to its own site last. The buffer has room for the headers.
- **Tried.** The wait alone took the refusals from seven times the row's length to six, and still failed from 26 MB. Reserving nothing in the sender's buffer did not help.
- **Test.** The reproduction of this name. Rows of 24 to 32 MB loaded three times each into both kinds of table, at a peak of 182 MiB.
- **Cost.** Such a step may hold its worker for up to 10 s, and a broadcast its own site's row for 5 s.
