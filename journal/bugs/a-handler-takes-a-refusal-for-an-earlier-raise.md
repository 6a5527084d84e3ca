# A handler took a refusal for an earlier RAISE

- **How it showed.** An independent review found it in [the fix for handlers](a-handler-misses-what-a-called-function-raises.md), before any release. Once a RAISE had used the very code and message
  of one of Ledgerline's own errors, as code that imitates a serialization failure does, later handlers in that statement caught the real error too.
- **Cause.** A statement remembered what had been raised until it ended.
- **Fix.** A handler that catches an error forgets it, and a bare `RAISE` notes it again. It is still remembered if no row needed the call, or if the handler is in a call for each row.
- **Found since.** An independent review saw that a handler in a later call of the statement also forgot an earlier call's equal error, which was waiting for a row. Those are noted again after each call.
- **Test.** The reproduction.
- **Cost.** None.
