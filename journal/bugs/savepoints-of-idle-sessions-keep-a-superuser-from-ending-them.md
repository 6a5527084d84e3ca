# Savepoints of idle sessions kept a superuser from ending them

- **Seen:** With 260 idle sessions that held all the savepoints they could, a superuser's `pg_terminate_backend` query on their coordinator failed with 53200.
- **Cause:** Sessions of up to 4 MiB each could take the whole pool between them, whether for a running statement or for good.
- **Fix:** Savepoints, cursors, named statements and named portals are reserved by `Account::keep`, which leaves an eighth of the pool to running statements. Once sessions hold three quarters, each may keep only a 128th
  of the rest, so a newcomer can still keep a little. Whatever sessions hold, the last sixteenth is for superusers.
- **Tests:** The reproduction, and two in `memory/src/broker/tests.rs`.
- **Cost:** With a 1 GiB coordinator, what small sessions keep is refused from 572 MiB in all, where it was from 763. Each savepoint still copies the settings.
