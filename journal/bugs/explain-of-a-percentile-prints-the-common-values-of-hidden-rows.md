# EXPLAIN of a percentile printed the common values of hidden rows

- **Found by** an independent test of row security.
- **How it showed.** A plain EXPLAIN of a grouped percentile or mode had a filter on the key's commonest values, whatever a policy or view hid.
- **Cause.** Two rules make that filter, and EXPLAIN turned off only the one for windows.
- **Fix.** It turns off both, unless `pg_stats` shows the role those values. No other rule puts a statistic's value in a plan.
- **Tests.** The reproduction of this name.
- **Cost.** None.
