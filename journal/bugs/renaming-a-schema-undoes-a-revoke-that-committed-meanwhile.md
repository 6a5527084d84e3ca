# Renaming a schema undid a REVOKE that committed meanwhile

- **Found by** an independent test of definitions and rights.
- **How it showed.** A role had USAGE again once an open ALTER SCHEMA ... RENAME committed.
- **Cause.** A rename creates the schema under its new name, with a copy of its rights, and nothing compared that copy with the present one.
- **Fix.** The rename first replaces the rights by themselves, which applies only while they are unchanged. It gets 40001 otherwise.
- **Tests.** The reproduction of this name, and `a-change-of-a-definition-undoes-another-that-committed-meanwhile.py`. With `EVERY_PAIR=1`, 132 pairs of ALTERs, grants and revokes both committed, and each left what one after the other would.
- **Cost.** A rename must be run again if it meets a GRANT. No format changes.
