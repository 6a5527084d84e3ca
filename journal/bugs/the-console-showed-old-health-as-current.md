# The console showed old health as current

- **Found by** an independent test of the console.
- **How it showed.** With any text selected, the page said "Healthy, 4 of 4" of a dead host. With its own server paused it said so for 21 s. The pages of records did not say how old they were.
- **Cause.** A selection stopped all drawing, and only a failed request marked the page as stale.
- **Fix.** Only the part that holds the selection waits, and it says so. A timer that each drawing resets marks the page after 5 s, whatever the reason. Records show when they were read, beside a button that reads them again.
- **Tests.** `a_selection_hides_no_death`, `figures_that_stop_coming_are_marked` and `cut_texts_and_old_records_are_marked` in `crates/cli/tests/sql/console_truth.py`, in Chromium.
- **Cost.** None.
