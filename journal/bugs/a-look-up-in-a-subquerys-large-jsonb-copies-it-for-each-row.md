# A look-up in a subquery's large `jsonb` walked it for each row

Found by an independent test of queries. 200,000 rows that each looked into a map of 200,000 keys took minutes.

- **Cause.** A `jsonb` is text, and each look-up read it from its start. The join did not copy it, as was first thought, though it did copy an array.
- **Fix.** A call that meets the same value of 8 KiB or more 64 times running makes an index of its elements or members. The value is known by its address, since comparing it would cost as much as the walk. A join shares a subquery's array once that fills a batch. The reproduction now ends in 6 s.
- **Test.** The reproduction of this name, and `long_shared_values.sql`.
- **Cost.** The index and its value count as the query's cache. Without room for them the value is walked. So is a `json` object, any level but the first, and an array of under 256 KiB that a join repeats.
