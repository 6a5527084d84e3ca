# ALTER and DROP SUBSCRIPTION failed when a copy ended meanwhile

- **Found by** a loop of CREATE and DROP, while the race for the slot was being mended.
- **How it showed.** 5 of 40 DROPs gave 40001, each with its slot already gone, and so did 3 of 20 ADD PUBLICATIONs.
- **Cause.** The worker alters the definition when it commits a copy, and these statements spend a while at the publisher.
- **Fix.** Outside a transaction block they commit by themselves, and run again on the new definition.
- **Test.** The reproduction of this name.
- **Cost.** As in PostgreSQL, a later error of the same pipeline does not undo them.
