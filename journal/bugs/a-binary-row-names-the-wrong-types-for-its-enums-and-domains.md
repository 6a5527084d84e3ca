# A binary row named the wrong types for its enums and domains

- **Found by** an independent test of definitions and rights.
- **How it showed.** asyncpg could not read a whole row of such a table.
- **Cause.** A record's heading had 16 bits for each type.
- **Fix.** A field of a user's type has a longer entry, with its real oid.
- **Tests.** The reproduction of this name.
- **Cost.** Ten bytes for each such field of a record. It is written from cluster version 7.
