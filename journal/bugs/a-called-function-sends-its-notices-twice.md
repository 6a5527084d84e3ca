# A called function sent its notices twice

- **How it showed.** A STABLE function that an expression of PL/pgSQL called sent twice whatever it had raised before its first query.
- **Cause.** An expression is first tried without the session, and its notices are held back in case that must be given up. The called function's own expressions let them go.
- **Fix.** Only the outermost expression does.
- **Test.** The reproduction.
- **Cost.** None.
