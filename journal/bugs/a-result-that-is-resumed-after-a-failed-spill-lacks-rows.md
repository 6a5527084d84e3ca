# A result that was resumed after a failed spill lacked rows

**Seen.** An independent review found it, once EIO from a spill file had become an interruption. One failed write on a coordinator left rows out of a result, with no error.

**Cause.** A batch counted as sent before the spool had taken it, so the next attempt left it out.

**Fix.** A result whose spool has failed is not resumed. It starts again if the client has seen nothing, and otherwise gets 40001.

**Test.** `a_result_is_not_resumed_once_its_spool_has_failed_to_take_a_batch`.

**Cost.** None.
