# An idle cursor kept its group's slot past the group's timeout

- **Found by** an independent test of the release 8069c2e0.
- **How it showed.** A role fetched one row of a long query and sat idle. The query kept the group's only slot past STATEMENT_TIMEOUT, and another role's queries got 57014.
- **Cause.** A cursor keeps its slot until its query ends, and the timeout covered only each FETCH.
- **Fix.** In a group with both limits, any streamed query is cancelled once it has run for the timeout and some query is queued (`Outlet::overrun`). That covers portals and loops, and a client that fetches now and then.
  Time in which it stands still for its client does not count, or a slow reader of a cheap query would fail where running ahead frees the slot at once.
- **Test.** The reproduction of this name. Its query now gives its first rows at once, since with the old one the FETCH raced the timeout.
- **Cost.** In such a group, a cursor over a query that is longer than the timeout fails with 57014 when queries are queued, even those of another group.
