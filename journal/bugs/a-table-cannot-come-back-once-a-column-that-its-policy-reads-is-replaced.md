# A table could not come back once a column that its policy reads was replaced

- **Found by:** an independent test of the fixes of the past and the audit.
- **How it showed:** UNDROP and CLONE gave 42703 after the column was renamed and another took its name.
- **Cause:** Two renamings look like the new numbers that ATTACH and DETACH leave.
- **Fix:** The column is followed by its number if that has a new name and the same type, and the namesake has kept another type.
- **Test:** `bugs/past/a-table-cannot-come-back-once-a-column-that-its-policy-reads-is-replaced.py`.
- **Cost:** With two columns of one type the catalog cannot tell, and a wrong guess would change a policy. That is still refused, with a hint to rename the other column.
