# An open drop destroyed a database that was renamed meanwhile

- **Found by** an independent test of the core.
- **How it showed.** DROP DATABASE staging and ALTER DATABASE staging RENAME TO sales were both confirmed, and `sales` was gone. DROP ROLE did the same.
- **Cause.** A change that alters carries the old value, but one that drops carries only an id, and so applied to whatever the object had become.
- **Fix.** Every drop has a premise that its object is as the transaction saw it, and gets 40001 otherwise. See [the design](../what-a-commit-saw.md).
- **Tests.** The reproduction of this name, and `a-commit-finds-what-it-drops-or-derives-rights-from-as-it-saw-it.py`.
- **Cost.** To alter or drop a role or a database, or replace a function, a commit takes one more lock and snapshot. No format changes.
