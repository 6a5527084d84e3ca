# A comment moved to another check of the same name

- **Seen:** By an independent review, of a partition whose own check has the name of one of its table's. After DETACH or EXCHANGE, its comment was on the inherited check. So it was after LIKE, which also left the own check out.
- **Cause:** Comments were carried over by name, while [the own check is renamed](detached-partition-with-two-checks-of-one-name-is-not-restored.md) as it leaves. LIKE kept the first check of each name.
- **Fix:** DETACH and EXCHANGE find the check's new name. LIKE copies it under a free name, without its comment.
- **Test:** `definitions/a-comment-moves-to-another-check-of-its-name.py`.
- **Cost:** None.
