# Reports on a named snapshot failed for memory on an idle coordinator

**How it showed.** With 2,000 tables, over half of forty queries of one named snapshot got 53200. An independent test found it.

**Cause.** Each statement was charged for the whole past catalog, though all shared one.

**Fix.** The charge belongs to the decoded catalog, and its readers share that too. A catalog or a page that the cache has evicted is found again for as long as anybody holds it, or two large ones would evict each other and be decoded for each reader.

**Test.** The reproduction of this name, in a smaller form. **Cost.** None. Readers of many different large catalogs can still be refused.
