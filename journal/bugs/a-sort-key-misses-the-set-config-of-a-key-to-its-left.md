# A sort key misses the set_config of a key to its left

- **Found by** an independent test of the fixes. It is open.
- **How it shows.** A function of constants misses a `set_config` to its left if both are keys of ORDER BY or GROUP BY.
- **Cause.** Keys are computed before the select list, so `select_list` hides its changes from them. It hides those of other keys too.
- **Left to try.** Let a key see the changes that earlier keys make, in the order in which PostgreSQL computes them.
- **Test.** The reproduction of this name.
