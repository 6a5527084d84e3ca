# A new row passed to another parent

- **Found by** an independent test of racing writers.
- **How it showed.** One transaction added a parcel for shipper 2 while another renumbered the shippers. Both committed, and the parcel belonged to the new shipper 2.
- **Cause.** Both sides' last checks asked only whether the key's value was present, and not whether it had been removed in between.
- **Fix.** The second to commit gets 40001. [The design](../keys-that-change-hands.md) says how each side finds out.
- **Tests.** `bugs/keys/a-cascade-misses-a-new-row-which-then-belongs-to-another-parent.py`. In `sql/foreign_keys.rs`, `a_new_reference_never_passes_to_a_row_that_takes_over_its_key` has 60 races, and the test after it has those that must not fail.
- **Cost.** A transaction that removes referenced keys runs one more small query at COMMIT. Either side asks the leader once more for each foreign key if anything has committed meanwhile. Neither was timed.
