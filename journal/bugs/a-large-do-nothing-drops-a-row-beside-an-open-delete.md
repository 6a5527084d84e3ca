# A large DO NOTHING dropped a row beside an open DELETE

- **Found by** a review of the fix for small ones.
- **How it showed.** A load of thousands of rows left one out because of a row that an open transaction had deleted. Once that committed, neither row was there.
- **Cause.** With too many keys to lock, the statement took only the key lock, which a DELETE does not hold.
- **Fix.** Whoever frees a key also holds one mark of its table, taken with the rows' locks. A large attempt that has dropped any row waits for that mark, and runs again if one of its holders has committed meanwhile.
- **Tests.** `on_conflict_waits_for_whoever_frees_or_takes_its_key_however_either_comes_to_it` in `sql/row_locks.rs`.
- **Cost.** Such a load waits for DELETEs of other keys too, and then runs twice. One that drops no row, or meets only updates of other columns, does neither.
