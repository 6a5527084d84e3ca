# Usage on a sequence needs the word sequence

- **Seen:** GRANT USAGE on a sequence needed the word SEQUENCE.
- **Cause:** The privilege was judged before the name was looked up.
- **Fix:** The binder judges it.
- **Test:** The reproduction of this name.
- **Cost:** None.
