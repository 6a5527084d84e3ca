# A notice of one of many calls came last or never

- **Found by** a review of the fix.
- **How it showed.** In an INSERT with many calls and a serial column, notices came out of order. No release had this.
- **Cause.** A function that only computes and reports could be called early.
- **Fix.** A notice counts as an effect.
- **Test.** The reproduction of this name.
- **Cost.** Such an INSERT is bound once for each row, as in 0.3.0.
