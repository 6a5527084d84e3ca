# Portal sees what was written after it was opened

- **Seen:** A portal saw what was written between its Bind and its Execute.
- **Cause:** The snapshot was taken at Execute.
- **Fix:** A query's Bind takes the view, and Execute uses it. One that locks takes another once it has its locks.
- **Test:** The reproduction of this name, and `protocol::every_exchange_goes_as_it_does_with_postgresql`.
- **Cost:** A bound portal holds a snapshot. No round trip is added.
