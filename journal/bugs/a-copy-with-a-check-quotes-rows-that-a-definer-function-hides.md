# A COPY with a check quoted rows that a definer's function hides

- **Found by** an independent test of definitions and rights.
- **How it showed.** 22P02 named an IBAN that no argument had asked for.
- **Cause.** Subqueries were computed for needless rows in the hope of a second run, which a client's stream cannot have. Only speculative arithmetic asked about loads and hidden rows.
- **Fix.** Both ask `speculation::may_fail_unnoticed`. If it says no, subqueries are speculative only if no needless row can make them fail.
- **Tests.** The reproduction of this name.
- **Cost.** A subquery that can fail is planned exactly from the start in a load, or beside a policy or a definer's function. That stores its outer rows. It has not been measured.
