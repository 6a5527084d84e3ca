# An anyelement result of a domain is rounded only in some calls

- **Found by** an independent test.
- **How it shows.** With a domain over `numeric(8, 2)`, `daily(amount)` is rounded to two places. It is not in FROM, with a named argument, a quoted literal or a window's value, or through OUT.
- **Cause.** `domain_of_polymorphic_result` in `routine/mod.rs` is asked only for scalar calls of `Returns::Value`, and knows only some arguments' domains.
- **Test.** `routines/an-anyelement-result-of-a-domain-is-rounded-only-in-some-calls.py`, an expected failure.
- **Still open.** It is not new since 0.5.0, where even the plain call is not rounded.
