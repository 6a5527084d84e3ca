# One host that could not reach the archive kept a segment from being rebuilt

- **Found by** an independent test.
- **How it showed.** A destroyed segment stayed down if its first home had no mount of the archive.
- **Cause.** Only the first home was ever told to take the archive's manifest.
- **Fix.** Each copy is asked in turn. One that reaches the archive also answers for all about its files.
- **Test.** The reproduction of this name.
- **Cost.** None.
