# Any role could push every grant out of the audit

- **Found by:** an independent test of rights and the audit.
- **How it showed:** Some thousands of long `ALTER ROLE` statements on itself removed the superuser's grant from all three coordinators.
- **Cause:** All roles shared the chunks and the queue of a book, and the oldest chunk was removed.
- **Fix:** A chunk and a queued frame have one owner. Both the book and the queue take room from the owner who has most. Failed log-ins are charged to no role, since anyone can give any name. See [the options](../logbook.md).
- **Test:** `bugs/rights/a-role-without-rights-pushes-every-grant-out-of-the-audit.py`, and the unit tests of `chunks.rs` and `queue.rs`.
- **Cost:** It needs cluster version 5, since an older reader expects one stream from each writer. Each active role costs a flush a second. The reproduction took 126 s on a test build, and 90 s on the old release build. Whoever can create roles can have many shares.
