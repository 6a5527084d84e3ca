# A full cluster refused a DELETE beside a foreign key

**How it showed.** It gave 53100 with the whole reserve free. An independent test found it.

**Cause.** The deleted keys go to a scratch storage, whose files counted as a load.

**Fix.** Scratch files may use the reserve, and cost no history.

**Test.** `crates/cli/tests/bugs/disks/a-full-cluster-refuses-a-delete-from-a-table-that-a-foreign-key-refers-to.py`. **Cost.** A mirror takes them only as a temporary table's. On a full disk such a transaction does not outlast its primary, and one DELETE's keys must fit in the reserve.
