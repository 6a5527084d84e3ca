# A runaway temporary table erased the week of undo

**How it showed.** The statement failed anyway, and UNDROP then found nothing. An independent test of undo found it.

**Cause.** History was shed whenever the disk was short, whatever had filled it.

**Fix.** It is shed [in proportion to lasting writes](../giving-way.md), and a temporary table stops before the disk is nearly full.

**Test.** The reproduction, and `a-temporary-table-that-fits-erases-the-week-of-undo.py`. **Cost.** A temporary table cannot use the last 288 MiB of a disk, where it could use all but 32.
