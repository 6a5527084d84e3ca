# A first grant shows the past of a column that was masked

- **Found by** an independent test of the past. It is open.
- **How it shows.** A column is overwritten by UPDATE or `ALTER COLUMN TYPE ... USING`, and the table is then granted. The grantee reads the old values.
- **Cause.** The past is read under today's grants, and nothing tells a mask from any other UPDATE.
- **What was weighed.** No change was built. Closing every moment before a grant would end it, but would also take the past from each new member of a team,
  which the manual promises. Closing it only after a change of type would miss UPDATE and `USING` with the same type, and so mend little.
- **Way round.** `ledgerline.purge_history` before the GRANT.
- **Tests.** The reproduction of this name, as an expected failure.
