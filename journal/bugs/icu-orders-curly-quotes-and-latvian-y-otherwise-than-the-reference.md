# ICU orders curly quotes and Latvian Y otherwise than the reference

- **Found by** an independent test of definitions and rights.
- **How it shows.** `O’Brien` sorts beside `O'Brien` here, and after `O'Neil` in the reference.
- **Cause.** The version of ICU's data. The reference has ICU 72, and `icu_collator_data` 2.4 has CLDR 49.
  PostgreSQL 18.6 with ICU 78 gave Ledgerline's answer to all three queries. The Thai case was not run there.
- **Fix.** None in the code. [The manual](../../docs/databases.md#locales) names the version.
- **Tests.** The script of this name holds the order, so that a new library cannot change it unseen.
