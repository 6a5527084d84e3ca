# A call with a query, that no row needs, was made above a LIMIT

- **Found by** the fix [for other functions](a-call-that-no-row-needs-is-made-above-a-limit-and-never-ends.md), which left this case.
- **How it showed.** The query ran until it was cancelled, if only the CASE kept the function finite.
- **Cause.** Only a session could run the function's queries, so the plan could not make the call if a row needed it after all.
- **Fix.** The plan can now call a function that reads, so every slow call that the trial did not need is left to it.
- **Cost.** If the plan cannot make the call, the statement gives 0A000 where a slow call that ends used to answer.
- **Test.** The reproduction of this name.
