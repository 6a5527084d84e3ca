# A restored table got past a check that its domain was gaining

- **How it showed.** `restore --table` ended while a transaction had added a check to a column's domain. Both committed, and the rows broke the check.
- **Cause.** The restore compared the domain with the committed one and took no lock on it. ALTER DOMAIN checks only the tables that it can see.
- **Fix.** The restore's last step locks each domain, and fails with 40001 if one has changed.
- **Cost.** That step waits for an open ALTER DOMAIN.
- **Test.** The reproduction of this name.
