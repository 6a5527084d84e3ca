# ON CONFLICT without a target ignored a key that is a hint

- **How it showed.** DO NOTHING stored a duplicate of a UNIQUE column.
- **Cause.** Only enforced keys were arbiters.
- **Fix.** Every key is. Under REPEATABLE READ, a conflict with a row that has committed since gives 40001.
- **Tests.** `bugs/keys/on-conflict-without-a-target-ignores-a-key-that-is-a-hint.py`; `sql/scripts/hints.sql`, `sql/keys.rs`.
- **Cost.** A join for each hint, which moves rows. On a table whose keys are all hints, such statements now take turns.
