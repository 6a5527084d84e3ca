# Plpgsql settings are accepted and ignored

**How it showed.** Three `plpgsql.` settings were accepted and ignored.

**Cause.** Any name with a dot was taken for a user's own setting.

**Fix.** Any value but the default is refused with 0A000. They were not implemented.

**Test.** `bugs/wrong/plpgsql-settings-are-accepted-and-ignored.py`.
