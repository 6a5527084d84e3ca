# A generated column refused an immutable SQL function

- **Found by** an independent test of definitions and rights.
- **How it showed.** 42P17 for a wrapper of `concat_ws` or `to_char`.
- **Cause.** The function was inlined before its immutability was judged.
- **Fix.** It stays a call for that test, and is believed.
- **Tests.** The reproduction of this name.
- **Cost.** None.
