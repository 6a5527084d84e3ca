# A range join breaks ties by a value of both sides

- **Seen:** By the fuzzer, with seed 822067. This fails with XX000, and never answers wrongly. Release 0.2.2 answers the fuzzer's query, and so does this one with `band_join` disabled.

  ```sql
  SELECT count(*) FROM lane a JOIN lane b ON a.id <= b.miles AND (a.code || b.code) LIKE 'ab%' OR b.code IS NULL;
  ```
- **Cause:** A LIKE states two limits. Those whose ends are not of opposite sides are dropped as ranges. But one can still be chosen to break another's ties, and is then compiled for one side.
- **Fix:** Open, since it was found too late for the whole suite to run again. 362ed02c has it: `decides_ties` in `plan/src/lookup/band.rs` must also ask `self.are_opposite(&second.lower.value, &second.upper.value)`.
- **Test:** That commit's regression script, which fails without the line and passes with it.
