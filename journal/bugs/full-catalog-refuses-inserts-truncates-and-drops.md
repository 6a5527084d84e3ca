# A full catalog refused changes that added nothing

**Seen.** At 32 MiB, `nextval`, TRUNCATE, DROP INDEX and DROP COLUMN got 54000.

**Cause.** The size of a change was taken for the catalog's growth.

**Fix.** The catalog is measured before and after, and only growth counts. A small change that creates nothing, such as a password, may pass a limit by a thirty-second.

**Tests.** The reproduction; `a_full_catalog_still_takes_a_password_and_a_first_value_of_a_sequence`.

**Cost.** None beyond the second measurement.
