# A policy that asked for a privilege showed a column that had been dropped

- **Found by** a review of the fix.
- **How it showed.** A column was dropped, and a role then got the privilege that a policy asked for. It read the column in the past, and under REPEATABLE READ.
- **Cause.** The gate compared the policies' texts, but `has_table_privilege` and its kin answer by today's rights.
- **Fix.** A policy that calls a routine, or names a system view or function, is taken to have perhaps come to show more.
- **Tests.** The reproduction of this name.
- **Cost.** Under such a policy, moments before a column was lost are refused.
