# A reject limit was not checked in the argument of a function that writes

- **Found by** an independent test of loads.
- **How it showed.** Nine rows in ten were left out of a sum with no error, notice or log, and the sum was committed.
- **Cause.** A call's arguments are a query of their own, which was run without settling its rejected rows.
- **Fix.** It is run as any other query of a user is, by `run_query`.
- **Tests.** The reproduction of this name.
- **Cost.** None.
