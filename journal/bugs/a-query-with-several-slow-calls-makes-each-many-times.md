# A query with several slow calls made each many times

- **Found by** an independent test of the fixes of routines.
- **How it showed.** With N constant calls that send a notice or take a second, a query made N * N / 2 calls and ran N + 1 times. No release had this.
- **Cause.** A probe finds one needed call, and all later ones were then tried and put off again.
- **Fix.** [Once four were needed](../unneeded-calls.md), all count as needed.
- **Test.** The reproduction of this name.
- **Cost.** In such a statement, a call that no row needs is made too.
