# setval was repeated when its statement was run again

- **How it showed.** Values that others had drawn meanwhile came again.
- **Cause.** It did not count as an effect.
- **Fix.** A plan that calls it has an effect, so it is not retried, planned again or run speculatively.
- **Tests.** `bugs/transactions/setval-is-repeated-when-its-statement-is-run-again.py`.
- **Cost.** Such a statement fails with 40001 when a segment is lost.
