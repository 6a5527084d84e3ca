# Jsonb parameters grow unreserved in bind

A Bind of 110 kB took the coordinator to 1.5 GiB, since only twice the bytes sent were reserved, and a `jsonb` can be far longer once read.

Each parameter, of any type, is now read inside `Account::guarded`, where the allocator may refuse it, and the portal reserves its real size.

Test: the reproduction. Cost: one small allocation for each parameter.
