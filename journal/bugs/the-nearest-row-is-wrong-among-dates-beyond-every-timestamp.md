# The nearest row was wrong among dates beyond every timestamp

Found by an independent test of queries. The year 400000 was taken to be nearer than 300000.

- **Cause.** One window over both sides sorted the dates as timestamps, which makes all such dates equal.
- **Fix.** That window is not used where the inner value is widened. Steps, which sort the dates themselves, are.
- **Test.** The reproduction of this name.
- **Cost.** For such a bound, the steps of a hot key are copied to every segment.
