# A panel of the console gave up on a query for good

- **Found by** an independent test of the console.
- **How it showed.** Once a query's coordinator had been paused, its panel said that it was no longer kept.
- **Cause.** A missing query was taken for an ended one, and not asked for again.
- **Fix.** Only a query that was seen to have ended is final.
- **Tests.** `a_panel_comes_back_with_its_coordinator` in `crates/cli/tests/sql/console_truth.py`, in Chromium.
- **Cost.** None.
