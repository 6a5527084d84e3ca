# A view over a view showed an old transaction what it now masks

- **Found by** a review of the fix.
- **How it showed.** The outer view was masked, and the policy beneath the inner one widened.
- **Cause.** Only the outer owner's gains were looked at.
- **Fix.** Those of each owner beneath count too.
- **Test.** The reproduction of this name.
- **Cost.** None.
