# A cascade missed a new row, which an attached partition then adopted

- **Found by** an independent test that compared two sessions with PostgreSQL.
- **How it showed.** An uncommitted child outlived the DELETE of its parent, and referred to a row with the same key that ATTACH had brought.
- **Cause.** A referrer looked for new holders of its keys only after a commit under the key lock, and only among newly stored rows. ATTACH takes no such lock, and its rows are old.
- **Fix.** A transaction remembers the referenced table as it first saw it. Once another has removed keys, it asks about its keys in every partition that the table has gained, however that came. Having ATTACH wait for referrers lost, since it would stall behind every load of children.
- **Other ways in.** EXCHANGE, TRUNCATE, a rewrite and the DROP before an UNDROP wait for the referrer's ROW SHARE. The referrer's own ATTACH, and one since its REPEATABLE READ snapshot, failed it already.
- **Tests.** The reproduction of this name, and `a-child-is-adopted-by-a-parent-that-came-without-an-insert`.
- **Cost.** A join with the new partitions' keys, only if keys were removed and a partition was added while the referrer was open.
