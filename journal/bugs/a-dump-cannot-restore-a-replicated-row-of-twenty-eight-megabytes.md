# A dump cannot restore a replicated row of twenty-eight megabytes (open)

- **Found by** a review of [the fix of long lines](a-dump-cannot-restore-a-row-whose-line-is-over-thirty-megabytes.md).
- **How it shows.** On segments of 256 MiB, COPY gives 53200 for a replicated table's rows of 26 MB or more. For other tables it does so now and then from 30 MB. Such rows can be dumped.
- **Cause.** Likely that one segment both sends the row and stores it. The refusals name five to seven times its length, of which three are the room that `make_room` sets aside.
- **Tried.** Unpacking the piece without a copy, which was kept. Reserving nothing for an oversize row in the sender's buffer, which did not help a replicated table, and was undone.
- **Left to try.** Have a broadcast give such a row to its own site last, once the packed copy is gone. Or have the coordinator send a parsed row straight to the segments that store it.
- **Test.** The reproduction of this name, a race.
