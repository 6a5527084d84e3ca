# A stray file on one disk stopped every undo

- **Found by** an independent test of failover.
- **How it showed.** With one disk 78% full, AS OF and UNDROP gave 72000, though the mirror had the history.
- **Cause.** That copy shed its history for another program's file. And a read goes to a copy whatever that has shed.
- **Fix.** History now goes only for lasting writes, which mends this case. [A load on that disk](a-load-on-one-short-disk-stops-every-undo-though-the-mirror-has-the-history.md) was mended apart.
- **Tests.** The reproduction of this name.
- **Cost.** None.
