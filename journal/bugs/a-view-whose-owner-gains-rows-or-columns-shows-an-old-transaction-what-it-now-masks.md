# A view whose owner gained rows showed an old transaction what it now masks

- **Found by** an independent test of answers and rights.
- **How it showed.** A view was masked, and only then was its owner given a column, a policy or BYPASSRLS. A reader's older transaction got the value unmasked.
- **Cause.** Only privileges on whole objects counted as the owner's gains.
- **Fix.** Columns and rows count too.
- **Test.** The reproduction of this name.
- **Cost.** None.
