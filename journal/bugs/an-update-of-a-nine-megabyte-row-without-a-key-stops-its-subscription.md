# A 9 MB row without a key stopped a subscription

- **Found by** an independent test.
- **How it showed.** Its update gave 53200.
- **Cause.** Rows were sorted and joined by their whole text, beside both versions.
- **Fix.** Only SHA-256 digests and row ids are.
- **Test.** The reproduction of this name.
- **Cost.** A digest for each row of the table, in each batch.
