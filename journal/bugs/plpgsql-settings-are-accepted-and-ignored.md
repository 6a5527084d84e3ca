# Plpgsql settings are accepted and ignored

**How it showed.** Three `plpgsql.` settings were accepted and ignored.

**Cause.** Any name with a dot was taken for a user's own setting.

**Fix.** The interpreter reads them. Refusing them was tried first, and failed scripts that had worked. `shadowed_variables`, which only checks a definition, still finds nothing.

**Test.** `bugs/queries/plpgsql-settings-are-accepted-and-ignored.py`, and `scripts/plpgsql_settings.sql`.
