# An update of keys that two partitions share wrote one row twice

- **Found by** an independent test of the mends of subscriptions, before their release.
- **How it showed.** A root without a key had partitions with one each. After an update of a key that two of them had, the subscriber had one of the two rows twice, and went on following.
- **Cause.** Both updates named the same stored identity. Each joined both rows, and the count of two was the expected one.
- **Fix.** An update of a stored identity that an earlier change has already taken stops the subscription, and the hint asks for REPLICA IDENTITY FULL.
- **Test.** The reproduction of this name.
- **Cost.** None for tables whose identity is unique.
