# A root's identity was taken for its partitions'

- **Found by** an independent test.
- **How it showed.** Two changes of one row gave P0002.
- **Cause.** A change has its partition's identity, whatever the root's description says.
- **Fix.** The identity is what the described partitions all send. Listing refuses partitions with none in common.
- **Test.** The reproduction of this name.
- **Cost.** None.
