# Can a segment be made whole?

Seven bugs ended in a rollback that gave up commits which could have been saved, or in no way out at all. Four functions each answered a part of that question,
with a `bool`. So "the archive does not answer" read as "no", and so did "a temporary table is missing".

`Leader::assess` now gives the only answer: possible, with the next step; impossible; or not known. The rebuild takes the step, and a rollback needs "impossible".
Every error on the way to it means "not known", so a new failure cannot turn into a "no".

| What is lacking | Step |
| --- | --- |
| Files that a copy or the archive has | None. Backfill fetches them. |
| The manifest, and the archive has the last lasting commit | A copy takes the archive's. |
| The manifest, and a stand-in has the write sets after the archive's end | The same, at that link |
| Files that no lasting table reads, or that the archive has damaged | The copy keeps what is left, marked as damaged. |
| A lasting commit, or a file that a table reads | Impossible |

## Temporary tables must not look empty

A manifest from the archive has none, so it must refuse every snapshot that has one.

| Design | Why not, or why |
| --- | --- |
| Drop them, and wait for a record that has the drop, as before | The record never comes if a base is due, or the archive can only be read. |
| Let increments go on while a base is due | After a gap there is nothing for one to follow. |
| Wait until no snapshot is older than the drop | One idle transaction would keep the segment down. |
| A second horizon in the manifest, for temporary storages | A new field in every checkpoint, and a check in every statement, for a rare case. |
| **The manifest's horizon is the drop** | [Earlier](third-copy.md#a-whole-segment) this was thought to stop the archive, since a copy refuses an increment that begins before its horizon. But the leader can make that check, by the cluster's horizon. |

That last design is wrong if the copy then applies commits below its horizon, as a stand-in does: it forgets what they removed. There the hold is given up first, and the archive has a gap.

A stand-in that has the manifest cannot lose the entries, since copies must agree on it. It gets sparse files that fail every checksum, and the rules for damage do the rest.

## Files that were sent damaged

| Design | Why not, or why |
| --- | --- |
| The copy that repairs a file sends it | It forgets at a restart, and `backup` cannot tell. |
| List `files/` at each `backup` | A listing of every file, and followers would wait for an operator. |
| A list in the log | It has no bound, and is of one archive only. |
| **An empty object for each, in a folder of its own** | The archive knows what it lacks, whoever leads. |

## Before a spare is dropped

| Design | Why not, or why |
| --- | --- |
| Both members read everything | Twice the work, and one sound form is enough. |
| A sample, as after a start | It says nothing of the one bad block. |
| Keep the spare until the next scrub has ended | Up to two weeks of a third copy's room. |
| **The mirror reads the files that the spare has** | It costs no more than filling the spare did, and nothing if that was put off. |

None of this has been timed on a large segment.
