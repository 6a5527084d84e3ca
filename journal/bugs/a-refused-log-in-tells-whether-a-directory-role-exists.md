# A refused LDAP log-in told whether the role exists

- **Found by:** an independent test of rights and the audit.
- **How it showed:** A role's refusal took as long as the directory, or was 57P03 in an outage. Other names got 28P01 at once.
- **Cause:** The directory was not asked for a name that is no role's.
- **Fix:** It is asked about a fixed decoy instead. A search that finds nobody is followed by a bind of the decoy too.
- **Test:** `bugs/rights/a-refused-log-in-tells-whether-a-directory-role-exists.py`.
- **Cost:** Such a log-in costs the directory a bind. A directory that itself refuses unknown users sooner still shows that difference.
