# A stop for a rewound publisher did not last

- **Found by** an independent test.
- **How it showed.** The next try went on, without a transaction of the new log.
- **Cause.** A table's description within the overlap led to a confirmation, which took the evidence from the slot.
- **Fix.** Nothing of the overlap reaches the loop, and `Resumed::confirm` asserts that it is over.
- **Test.** The reproduction of this name.
- **Cost.** None.
