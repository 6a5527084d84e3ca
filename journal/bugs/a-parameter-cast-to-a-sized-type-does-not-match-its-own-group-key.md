# A parameter that is cast to a sized type does not match its own group key

- **Found by** an independent test of clients.
- **How it showed.** SQLAlchemy on asyncpg writes `amount > $1::NUMERIC(10, 2)` in both the select list and GROUP BY, which gave 42803. DISTINCT ON with the same ORDER BY had worked in 0.3.0, and gave 42P10.
- **Cause.** The first use became a parameter of the sized type. Later uses were casts of a parameter without a size, and so other expressions.
- **Fix.** The first use is such a cast too.
- **Test.** The SQL script of this name.
- **Cost.** None.
