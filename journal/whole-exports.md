# A reader sees all of an export or none

**Problem.** An export's files are published one by one. With a mock bucket that stalled after the first, an external table counted 3,030 of 9,000 rows,
and went on doing so after the coordinator died. A writable external table left no `_SUCCESS` to look for.

| Option | Verdict |
| --- | --- |
| Readers require `_SUCCESS` | Most folders are not ours and have none, and it says nothing of a later append. |
| A marker while files move | No listing is atomic. A whole publication can fit between a reader's passing the marker's place and its passing the files. It would take a second listing. |
| A manifest for each export | A request for each export on every read, and one more write that can be in doubt. |
| Rename a folder | A bucket cannot. |
| **The count in each name** | Chosen, and the only one built. One listing decides, whatever it raced with, and it survives a copy of the folder. |

An incomplete export whose drafts are still there is passed over. An error would have been simpler, but one dead coordinator would then close an appended folder until someone cleaned it.
Without drafts somebody has removed files, and passing over the rest would lose them in silence, so that is an error.

Two writers and three readers ran on one folder for 40 s while the leader's host was killed and restarted: 415 exports and 799 reads, none torn and none lacking an acknowledged export.
Twelve more reads gave 55000, because hosts listed the folder at different moments.

**A refusal is checked.** A store may copy a file and then answer 400. The first fix looked at the object before and after the copy. That cost every export a request, and failed
the reproduction of [a refused export](bugs/a-refused-export-of-one-object-is-said-to-be-in-doubt.md), whose one lost answer went to the first look.
Now the object is compared with its draft, by size and time, and only after a refusal. If the store refuses that look too, the object is sought in a listing.
