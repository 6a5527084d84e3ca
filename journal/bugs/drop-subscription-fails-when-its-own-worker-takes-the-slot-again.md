# DROP SUBSCRIPTION lost a race with its own worker

- **Found by** an independent test.
- **How it showed.** It failed with 55006.
- **Cause.** The worker took the slot between the eviction and the drop.
- **Fix.** Both are repeated. Disabling first would leave the subscription disabled if the drop then failed.
- **Test.** The reproduction of this name.
- **Cost.** None.
