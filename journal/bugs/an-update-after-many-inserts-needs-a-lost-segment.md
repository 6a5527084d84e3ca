# An UPDATE after many inserts needed a lost segment

- **Found by** a review of the fix.
- **How it showed.** It got 57P03, though all its rows were on live segments. No release had this.
- **Cause.** The new check of unlocked keys started from others' rows, which may lie anywhere.
- **Fix.** While a segment is lost, it starts from the transaction's own.
- **Test.** The reproduction of this name.
- **Cost.** A long loop of such statements is slow during an outage.
