# A partitioned export has a manifest

**Problem.** Each file's name counts only the files of its own folder. The whole was hidden while its root had the drafts and lacked `_SUCCESS`.
So absence stood for completeness. An independent test read a part of an export in five ways: from below the root, beside an old `_SUCCESS`,
by a listing in pages, while it was undone, and after a folder's only file was lost. Nothing here was timed.

| Option | Why it lost or won |
| --- | --- |
| The count of the whole in each name | A reader of one folder, or one that prunes, cannot check it. |
| The list inside `_SUCCESS` | Spark overwrites that file when it appends, jobs delete it as a signal, and two exports that are copied into one folder have only one. |
| A manifest that is written first, and removed last | Its absence would mean "old or moved, so read it", which is the same mistake. A reader of one folder would also load rows of an export that then fails. |
| **A manifest of the export's own name, written last** | Chosen. It is read by name after the listing, so no order of pages matters. |

**How a reader finds it.** A file's name ends in `.p2.csv` if the manifest is two levels up. Probing each folder above would cost a request for each export of a lake,
and could not tell a missing manifest from an export of release 0.5, which has none. That release reads the new names too, since it stops at the first dot.

**What it must have listed.** Every file of the manifest that its pattern matches, unless a folder above it was pruned. So a query of whole folders still works after another folder is lost.
If a file is missing, the listing is repeated once, since it may only have been early.

A wrong guess: that the last steps which a file's name shares with its real path show where a link is. `some/year=1 -> out/year=1` then passed for the whole export, and gave 55000. The walk now says which step is the link.

**Cost.** One request for each export that a listing meets. Deleting old folders on purpose needs an edit of the manifest. Exports of release 0.5 keep their weaker rule.
