# A call that changed a statement's locks was refused

- **How it showed.** DELETE of a partitioned table by the result of a function got 0A000.
- **Cause.** The locks were those of a binding in which the call was NULL.
- **Fix.** The missing locks are taken, and the calls are made again on the new view. It is still refused after a call that may have had an effect.
- **Tests.** `bugs/regressions/function-call-that-changes-a-statements-locks-is-refused.sql`.
- **Cost.** Such calls are made twice, and repeat their notices.
