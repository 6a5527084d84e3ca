# Three guesses about a file's contents, replaced by rules

| What was guessed | How it failed | The rule | Rejected |
| --- | --- | --- | --- |
| Whether a lake's files have their own copy of a folder's column, from its first and last file | `WHERE day = 1` lost the rows of `day=2/day=1`. Each query opened files to decide. | The outermost folder gives the value. A file or inner folder that disagrees is an error. | The innermost folder, which pruning cannot know without listing everything. Overwriting the file's value, which changes data silently. |
| Whether bad JSON lines are parts of an array, from their brackets and commas | An array that opened inside a line loaded one of its two objects. | The first line is one whole object, whatever the reject limit. | More shapes of line. A row that is cut short looks the same. |
| Whether U+FEFF at the start of a stream is a mark | An older dump lost the character from its first value. | It is an error where a dump could have it: text format, no header, and a text column first. | Keeping it, as PostgreSQL does. A file from Windows then stores a key that joins to nothing. |

A listing that prunes every folder still returns one file, which the coordinator drops. That tells an empty answer from a location that matches nothing, with no new field.
It also still says which columns a file may lack, because a coordinator of release 0.4 would otherwise refuse the files.

A line of several JSON objects still fails the load. That needs no guess, and leaving it out would count many rows as one.

**Left open.** A coordinator of 0.4.0 needs all hosts to list a shared folder alike. An old host passes over no folder if the files have its column, and a new one does,
so such a query gives 55000 through that coordinator until it is upgraded. A run of both builds showed it. Mending it would mean keeping the old guess in every host.
