# Numbering the lines of a COPY

The coordinator cuts a stream into pieces, and each segment asked for a sequence's values when it had parsed one. So a serial column did not rise
along the lines, and "the last line for each key wins" picked the wrong line.

| Option | Verdict |
| --- | --- |
| Parse on one site, or have the segments take turns | The load would be serial, or as slow as its slowest segment at every piece. Not built. |
| Send values along with each piece | The coordinator would have to evaluate defaults, and wait for the leader before each piece. Not built. |
| **Number the calls** | Chosen. |

The parser outputs each row's number. From it, each `nextval` in a default computes its number among all of the load's calls for that sequence, and a batch asks
for the values of those numbers. The coordinator advances the counter as far as the highest number so far, and keeps the runs until their round has ended
(`crates/dispatch/src/copy_values.rs`). A batch still makes one request, and no segment waits for another. A round that is run again gets the same values.

The first version numbered rows by the line feeds before them, which the coordinator counts anyway. But 40,000 rows of two lines then took 79,654 values,
and documents would have used up a `serial`. So the coordinator walks the rows of a piece that has a quote or an escaped line feed. A rejected row can leave a gap.
A load of files is not numbered, nor a default that names its sequence by a text or calls `currval`. The request is new, so it needs cluster version 4.
