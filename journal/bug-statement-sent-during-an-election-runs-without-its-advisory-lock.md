# A statement sent during an election ran without its advisory lock

- **How it showed.** A setval moved a sequence back under the next holder.
- **Cause.** The locks were checked only before the snapshot.
- **Fix.** They are checked after it too.
- **Tests.** `bugs/promise/statement-sent-during-an-election-runs-without-its-advisory-lock.py`.
- **Cost.** None.
