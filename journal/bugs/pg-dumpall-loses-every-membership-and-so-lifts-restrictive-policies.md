# `pg_dumpall` lost every membership

**How it showed.** In the loaded copy, a group's restrictive policy bound nobody. An independent test of backup and restore found it.

**Cause.** The dump says GRANTED BY, which was refused.

**Fix.** A membership takes a grantor. As in PostgreSQL 15, only a superuser may name another.

**Test.** The reproduction, and `pg-dumpall-prints-what-does-not-load.py`, which counts psql's errors over many kinds of object. **Cost.** None.
