# A later call missed the write of a SQL function that was given `nextval`

- **Found by** a review of the fix.
- **How it showed.** In a statement with over eight calls, a reader ran before the writer to its left. No release had this.
- **Cause.** The inlined writer asks for no call until its argument has a value, and later calls went ahead meanwhile.
- **Fix.** None goes ahead of a pending effect, once any call so far does more than compute.
- **Test.** The script of this name.
- **Cost.** Such a statement is bound once for each call, as in 0.3.0.
