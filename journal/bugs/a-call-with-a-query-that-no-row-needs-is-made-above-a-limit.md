# A call with a query, that no row needs, is made above a LIMIT (open)

- **Found by** the fix [for other functions](a-call-that-no-row-needs-is-made-above-a-limit-and-never-ends.md), which left this case.
- **How it shows.** The query runs until it is cancelled, if only the CASE kept the function finite.
- **Cause.** Only a session can run the function's queries, so the plan cannot make the call if a row needs it after all.
- **Left.** Keep the trial's input rows for the real run. Keeping its result would not do: a run that needs the call is repeated, so a branch of chance p would be taken with p².
- **Tried.** dc57f78e6 left every slow call to the plan. One that the plan cannot make then gave 0A000 where it used to answer, and a stopwatch decided which. That was taken out.
- **Test.** The reproduction of this name, an expected failure.
