# A custom setting was NULL, and not empty, once it had lapsed

- **Found by** an independent test of routines.
- **How it showed.** After SET LOCAL or a rollback, `current_setting(name, true)` was NULL where PostgreSQL has ''.
- **Cause.** The name was forgotten with its value.
- **Fix.** A session keeps such names apart from the layers that a rollback restores.
- **Tests.** The reproduction of this name.
- **Cost.** The names may take 64 KiB in a session, which is over a thousand. One more gives 54000.
