# A `set_config` in a view missed a function that cannot be compiled

- **Found by** the work on [`set_config` in views](a-set-config-in-a-view-misses-a-function-to-its-right.md), which left this case.
- **How it showed.** A view sets the time zone, and then calls a function that uses EXECUTE. It gave the day of the old zone.
- **Cause.** A view's `set_config` is left to the plan, and the session calls such a function before the plan runs.
- **Fix.** The session makes that call with the time settings that the earlier items of its select list are sure to make, and then takes them back.
- **Test.** The reproduction of this name, and the regression `settings-that-change-between-rows-or-outputs.sql`.
- **Cost.** The setting's value is computed once more for each such call.
- **Left.** [A change elsewhere in the query](a-function-without-arguments-misses-a-setting-that-its-query-changes.md) is refused.
