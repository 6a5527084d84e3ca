# Drivers' batches of documents failed for memory where single INSERTs passed

**How it showed.** Of forty clients that each sent 100 documents of 200 kB, a third got 53200. An independent test found it.

**Cause.** The portals that were put off, up to 8 MiB, were on the session's account. That made it a large client, which may be refused, even when the batch had been halved down to one statement.

**Fix.** Beyond 256 kB they are on an account of their own, as memory that can be done without. That is refused once sessions hold a quarter of the pool, and the batch is then run as it is. Allowing three quarters still failed one client in forty. A batch that is refused memory is halved, and does not wait. A statement that runs singly holds what it would have held with batches off.

**Test.** The reproduction of this name, in a smaller form. **Cost.** Batches are shorter while sessions hold that much.
