# A hint's cascade stopped a subscription

- **Found by** an independent test.
- **How it showed.** A parent's delete gave 0A000.
- **Cause.** The refusal of a hint's action is bound into the statement, and the binder did not know of replicas.
- **Fix.** It leaves that out for a replica, as the session does with enforced actions.
- **Test.** The reproduction of this name.
- **Cost.** None.
