# A new table landed in another schema after a swap of names

- **Found by** an independent test of definitions and rights.
- **How it showed.** A table made in `staging` was committed into the schema that had taken that name, where its maker had no right.
- **Cause.** A relation names its schema by text, and its commit checked only that the schema's id still existed.
- **Fix.** The premise is that the id still has that name. A rename's own is that the schema has gained no member. Either gives 40001, also at a later statement of the transaction, where it was 3F000 or 2BP01.
- **Tests.** The reproduction of this name, and `a-change-of-a-definition-undoes-another-that-committed-meanwhile.py`.
- **Cost.** The loser runs again. In PostgreSQL both would commit.
