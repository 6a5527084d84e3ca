# `information_schema.check_constraints` omitted domains

- **How it showed.** A join of it with `domain_constraints` had no rows. Two tables' equal checks were listed twice, where PostgreSQL's UNION lists one.
- **Cause.** The view walked only tables.
- **Fix.** It also lists the checks of the domains that the asker owns, and each row once.
- **Tests.** `regressions/check-constraints-omits-domains.sql`.
- **Cost.** The view's rows are collected before the first is given.
