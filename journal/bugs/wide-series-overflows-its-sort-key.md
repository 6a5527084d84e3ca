# A wide series overflows its sort key

**How it showed.** A window or a collecting aggregate over a series of integers failed with 22003 if its step was not constant and its ends were far apart. An independent review found it.

**Cause.** Its order is its distance from the start, which was computed in the series' own type.

**Fix.** The distance is computed in a wider type.

**Test.** `scripts/written_order.sql`.
