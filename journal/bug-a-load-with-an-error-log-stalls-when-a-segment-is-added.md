# A load with an error log stalls when a segment is added

**Open.**

**Shows.** A host was added with a segment while a COPY with LOG ERRORS was under way. The load stood still for 60 s, and then failed with `40001`. Its open transaction held up a drain meanwhile.
Nothing was lost. An independent review found it, and 220bd883 has it too.

**Cause.** The log must lie on every segment, and `check_reject_log` says that it no longer does. That error is an interruption, so the round is run again until `RETRY_FOR` has passed, though no attempt can succeed.

**Test.** `hang/a-load-with-an-error-log-stalls-when-a-segment-is-added.py`.
