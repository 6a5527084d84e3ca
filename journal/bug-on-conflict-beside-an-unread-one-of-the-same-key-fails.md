# ON CONFLICT fails beside an unread one of the same key

- **How it showed.** An independent review got 23505 from two DO NOTHINGs of one row in one statement.
- **Cause.** A write inside WITH that has no RETURNING list does not return its keys.
- **Fix.** None yet.
- **Tests.** `bugs/promise/on-conflict-beside-an-unread-one-of-the-same-key-fails.sql`, which still shows it.
- **Cost.** None.
