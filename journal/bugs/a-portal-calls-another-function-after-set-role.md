# A portal called another function after SET ROLE

- **Found by** a review of the fix for [volatile calls in portals](a-volatile-call-in-a-portal-misses-the-writes-between-fetches.md).
- **How it showed.** After a write and SET ROLE, a portal's or cursor's later rows came from a function of the same name in the new role's schema.
- **Cause.** The outputs were bound again with `$user` as the role of the fetch.
- **Fix.** It is the role that began the query.
- **Test.** The reproduction of this name.
- **Cost.** The rights are still the new role's, so such a fetch fails if that may not use the function or its schema.
