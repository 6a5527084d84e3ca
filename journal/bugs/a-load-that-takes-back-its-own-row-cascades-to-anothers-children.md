# A load that took back its own row cascaded to another's children

- **Found by** an independent test of writes and loads.
- **How it showed.** A transaction stored 9,000 keys. Another committed one of them, with a child. The first deleted its own rows and committed, and the child was gone.
- **Cause.** A large write locks no keys, and the check at COMMIT sees only its rows that are left. The action went by value.
- **Fix.** `session/unlocked_keys.rs` makes that check before a statement changes rows of the table, and again after an action, since the other may be the one that locked nothing. The large writer makes it before any read too.
- **Test.** The reproduction of this name.
- **Cost.** Such a statement runs one more query, if anything has committed since the last. The loader now gets 23505 even if it would have deleted its row without harm. PostgreSQL would have made the other wait.
