# Reports on the past of a partitioned table took segments past their caps

**How it showed.** Forty queries of an emptied table's 3,653 partitions took a primary to 649 MiB of 256. An independent test found it.

**Cause.** Each statement decoded its own record of every file from the history, with the whole bytes of the small ones, under `charge_to_process`.

**Fix.** Statements of one moment share its listing, and those of different moments their files. The bytes of small files are paged out. What remains is charged to the query that made it.

**Test.** The reproduction of this name, in a smaller form. **Cost.** Each read of such a file reads and checks all of it, 64 kB at most. Statistics of the past are still gathered for each query.
