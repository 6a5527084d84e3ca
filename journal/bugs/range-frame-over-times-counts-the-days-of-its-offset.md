# Range frame over times counts the days of its offset

**How it showed.** A RANGE frame over a `time` counted its offset's days and months.

**Cause.** The key was widened to an interval, and the whole offset added.

**Fix.** Only the offset's time is used. It costs nothing.

**Test.** `bugs/regressions/range-frame-over-times-counts-the-days-of-its-offset.sql`, and `scripts/rare_arguments.sql`.
