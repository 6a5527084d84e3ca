# An error in a 200 reply ended a bucket's listing

**Found by** an independent test of loading. A mock answered the second page with an `<Error>` or with HTML, and the load committed the first page's files.

**Cause.** The client library takes any XML for an empty last page.

**Fix.** `buckets/src/proof.rs` stands between the library and the network, for loads, exports and the archive. It knows what proves each kind of request, and turns a reply without that into a 500, which is retried.

**Tests.** The reproduction of this name, and the test of that module.

**Cost.** A listing's XML is read twice.
