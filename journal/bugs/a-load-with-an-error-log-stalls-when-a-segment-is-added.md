# A load with an error log stalls when a segment is added

**Shows.** A host was added with a segment while a COPY with LOG ERRORS was under way. The load stood still for 60 s, and then failed with `40001`. Its open transaction held up a drain meanwhile.
Nothing was lost. An independent review found it, and 220bd883 has it too.

**Cause.** The log must lie on every segment, and `check_reject_log` said that it no longer did. That error was an interruption, so the round was run again until `RETRY_FOR` had passed, though no attempt could succeed.

**Fix.** The load's files are shared out, and its rounds planned, for the segments that its log has (`usable_segments`), so it finishes. If one of the statement's tables has more, it fails at once with `40001`.

**Cost.** That load does not use the new segments.
A load with `FILE_LOG` binds each round anew, so its next round gets `42809`, as any later load into that log does. Once the log is renamed, running it again loads the rest.

**Test.** `layout/a-load-with-an-error-log-stalls-when-a-segment-is-added.py`.
