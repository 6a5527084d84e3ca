# A REPEATABLE READ transaction went by a policy's old function

- **Found by** a review of the fixes of rights.
- **How it showed.** After CREATE OR REPLACE had made a policy's function or view admit fewer rows, an open transaction still read them all.
- **Cause.** A condition that the snapshot already had was accepted unchecked, and bound to the snapshot's definitions.
- **Fix.** It gives 40001 if any function or view that it may reach has been redefined. Binding the new function among the old tables could mean what no committed state meant.
- **Test.** `past/` has the reproduction of this name.
- **Cost.** PostgreSQL goes on with the new function, where this transaction must begin again. A body is taken to use every name that occurs in it, and one with EXECUTE all functions and views.
