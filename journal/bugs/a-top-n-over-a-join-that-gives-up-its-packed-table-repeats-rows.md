# A top-N over a join that gives up its packed table repeated rows

**How it showed.** On 16 segments, 25 of 43 runs of `fact JOIN dimension ORDER BY ... LIMIT 100` had some rows twice, and lacked others. CREATE TABLE AS stored them, and 0.4.0 does it too. An independent test found it.

**Cause.** When the packed table is given up, each segment runs a substitute join whose probe side feeds a motion, and that scan begins at once. The sort above still walked the
planned join down to the scan, and told it that only the first rows were wanted. That hint sorts the queue of files and forgets which blocks are left of each, so a file that was partly
read was read again. The bound was wrong too, since it came from rows of other segments. That no cursor may have started was only a comment, on seven methods.

**Fix.** The scan notes, under the lock of its queue, when a cursor first asks for blocks. Everything that changes what it reads goes through `queue_to_arrange`, which is closed from then on.
Hints (the first rows, totals, lengths, sharing) are then ignored, and restrictions (a round, a sample, ranges of keys) fail. The walk from the sort also stops at a join that has a substitute.
The other walks of the plan at run time either ask for the substitute (`feed`, `open`), look only at a scan directly beneath them, or only estimate progress.

**Test.** The reproduction of this name, and `a_scan_that_has_been_read_from_takes_no_hint`, which needs no race. **Cost.** Such a query reads its fact table whole, as it does when the join is planned with both sides redistributed.
