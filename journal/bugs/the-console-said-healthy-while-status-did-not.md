# The console said Healthy while `status` did not

- **Found by** an independent test of the console.
- **How it showed.** A standby that had died four times refused clients, and `status` called it failing. The page, `gp_segment_configuration` and the metrics had it up.
- **Cause.** The page made its own verdict, from a view that counted any coordinator that answered.
- **Fix.** The console runs the code of `status` and shows its verdict. A coordinator that turns clients away is down in the view.
- **Tests.** `a_failing_coordinator_is_not_healthy` in `crates/cli/tests/sql/console_truth.py`, in Chromium.
- **Cost.** While anyone has the page in view, its coordinator calls every host, at most once a second, as a `status` would. A paused process delays the page by as long as it delays `status`.
