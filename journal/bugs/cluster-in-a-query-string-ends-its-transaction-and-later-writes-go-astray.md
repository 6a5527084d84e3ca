# CLUSTER in a query string ended its transaction

**How it showed.** After `SET LOCAL search_path = staging; CLUSTER ...`, the string's DELETE emptied the table of that name in `public`. An independent test of transactions found it.

**Cause.** CLUSTER committed before it sorted. It, COPY with FILE_LOG, DISCARD ALL and CALL each had a test of their own for being alone, and none looked at the earlier statements of a pipeline.

**Fix.** `own_commits.rs` decides for all of them. CLUSTER commits nothing: it sorts after its transaction's own commit, if that had no other kind of statement. DISCARD ALL and COPY with FILE_LOG get 25001 in a string of several, or after another statement of a pipeline. VACUUM commits nothing that a query can see, so it still runs where it did.

**Test.** The reproduction, and `own_commits::`.

**Cost.** A CLUSTER beside a SET or a query in one string leaves the sorting to the background.
