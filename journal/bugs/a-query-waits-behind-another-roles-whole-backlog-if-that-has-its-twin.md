# A query waited behind another role's whole backlog if that had its twin

**How it showed.** Bob's report took a third of a second, unless Ann had the same one among her hundred queued. An independent test found it.

**Cause.** Identical queries share one run from the moment that the first arrives, before it is admitted. They were kept apart only by resource group, but each role has its own turn within a group.

**Fix.** A run is shared only within one role of one group. That also keeps a twin from running at another role's share of the workers. Keying by `Tenant::share` was not enough, since the roles of a named group have one share but separate turns.

**Test.** The reproduction of this name, which holds the queue with a sleeping query, and asks the history whose run each twin waited for. **Cost.** Twins of different roles that arrive together each run. They still share an answer once one has ended.
