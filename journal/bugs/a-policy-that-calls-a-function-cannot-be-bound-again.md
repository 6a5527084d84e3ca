# A policy that calls a function could not be bound again

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** A restore, CLONE or UNDROP gave 42804 once the function's parameters, or the type of a column that the policy reads, had changed.
- **Cause:** The binder was not told that it was in a policy, so it did not know the stored names of functions.
- **Fix:** It is told, as when the policy is applied.
- **Test:** `bugs/past/a-policy-that-calls-a-function-cannot-be-bound-again.py`.
- **Cost:** None.
