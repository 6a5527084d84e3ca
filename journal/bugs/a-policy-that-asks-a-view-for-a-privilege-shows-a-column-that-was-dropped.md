# A policy that asked a view for a privilege showed a column that had been dropped

- **Found by** a review of the fix.
- **How it showed.** As in [the first case](a-policy-that-asks-for-a-privilege-shows-a-column-that-was-dropped.md), but through a view or `current_schemas`.
- **Cause.** Only the policy's own words were looked at.
- **Fix.** Any relation in a policy counts too, and so do those functions.
- **Tests.** The reproduction of this name.
- **Cost.** None.
