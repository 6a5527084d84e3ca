# Savepoints of idle sessions keep a superuser from ending them

- **Seen:** With 260 idle sessions that held all the savepoints they could, a superuser's `pg_terminate_backend` query on their coordinator failed with 53200. It worked on another coordinator.
- **Cause:** Each savepoint holds a copy of the settings, in memory that all sessions share. None of it is kept back for a superuser.
- **Fix:** None yet.
- **Test:** The reproduction of this name, which is expected to fail.
