# Portal sees what was written after it was opened

- **Seen:** A portal saw what was written between its Bind and its Execute.
- **Cause:** The snapshot was taken at Execute.
- **Fix:** A query's Bind takes the view, and Execute uses it. One that locks takes another once it has its locks, which is [still a bug](portal-that-locks-rows-sees-what-was-written-after-its-bind.md). An independent review found that names and rights still went by the search path and the role of the Execute, and that a portal waited for its own transaction's ALTER SEQUENCE. It now keeps the path and role of its Bind, and follows such a change.
- **Test:** The reproduction of this name, and `protocol::every_exchange_goes_as_it_does_with_postgresql`.
- **Cost:** A bound portal holds a snapshot. No round trip is added.
