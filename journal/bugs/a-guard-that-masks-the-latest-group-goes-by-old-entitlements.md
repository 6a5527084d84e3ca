# A guard that masks the latest group goes by old entitlements

- **Found by** an independent test of the fixes.
- **How it shows.** A barrier view shows in the past what it masks today if it masks the latest group, or masks the latest row by an outer join, `concat_ws` or an ordered `jsonb_object_agg`.
- **Cause.** The tracing of guards knows a list of ways to mask a value and to pick a row. Each time that it has been widened, others have been found.
- **Considered.** Refuse the past of every guard that combines rows at all. That would refuse plain reports of sums, which work today.
- **Fix.** The analysis is gone. [An old view runs as its caller](../trusting-the-past.md#rights), unless its owner grants HISTORY.
- **Test.** The reproduction of this name.
