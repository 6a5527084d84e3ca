# A new prepared statement with a computed amount was refused as stale

- **Found by** a review of the fix for stale descriptions, before it was released.
- **How it showed.** `coalesce(fee($1), 0.00)` failed with 0A000 however often it was prepared.
- **Cause.** A computed numeric was described with the scale that binding inferred, while NULL stood for the call. That description had always been false, and the new check noticed.
- **Fix.** A field is described with the modifier that PostgreSQL gives it, so a computed one has none. Only that is compared.
- **Tests.** The reproduction of this name.
- **Cost.** A driver no longer learns the scale of a sum or a product, as it does not from PostgreSQL.
