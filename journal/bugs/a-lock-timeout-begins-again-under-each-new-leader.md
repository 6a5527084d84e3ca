# A lock time-out begins again under each new leader

- **Found by** an independent test.
- **How it showed.** A wait under a `lock_timeout` of 20 s took over 35 s.
- **Cause.** Each try sent the whole time-out.
- **Fix.** It sends what is left.
- **Test.** The reproduction of this name.
- **Cost.** None.
