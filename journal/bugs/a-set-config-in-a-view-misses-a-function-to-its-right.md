# A `set_config` in a view missed a function to its right

- **Found by** the round trip of the scripts as views.
- **How it showed.** `day_of(...)` after `set_config('TimeZone', ...)` in a view gave the day of the old zone.
- **Cause.** A view's calls are not known to be made once, so its `set_config` is left to the plan. The function was called before that.
- **Fix.** After a `set_config` of the zone or a style, a function that can be compiled stays in the plan too.
- **Tests.** The script of this name.
- **Cost.** Among the rows of a table, such a statement now gives 0A000 if the setting really changes, as one without a function does.
- **Left.** A function that cannot be compiled [was mended later](a-set-config-in-a-view-misses-a-function-that-cannot-be-compiled.md).
