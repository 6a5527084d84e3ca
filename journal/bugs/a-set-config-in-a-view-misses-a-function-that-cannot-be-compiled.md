# A `set_config` in a view misses a function that cannot be compiled (open)

- **Found by** the work on [`set_config` in views](a-set-config-in-a-view-misses-a-function-to-its-right.md), which left this case.
- **How it shows.** A view sets the time zone, and then calls a function that uses EXECUTE. It gives the day of the old zone.
- **Cause.** A view's `set_config` is left to the plan, and the session calls such a function before the plan runs.
- **Tried.** Leaving the function in the plan too, which works only if it can be compiled.
- **Left to try.** Fail with 0A000 if the plan changes a setting after such a call was made. Or let the session make both calls in turn, where the view has no FROM.
- **Test.** `routines/a-set-config-in-a-view-misses-a-function-that-cannot-be-compiled.py`, an expected failure.
