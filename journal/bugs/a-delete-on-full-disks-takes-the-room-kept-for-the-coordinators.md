# A DELETE on full disks took the room kept for the coordinators

**Seen.** After loads had stopped, a large DELETE left no byte free. The coordinators exited, and no table could be dropped.

**Cause.** Bitmaps, write sets and checkpoints were written without asking for room, and a checkpoint that did not fit kept its draft.

**Fix.** Each of them, if over 16 KiB, needs four times its size beyond the last 16 MiB. Without that, a statement or commit gets 53100,
and a checkpoint that only shortens the log is put off. A draft that fails is removed.

**Test.** The reproduction. With twice its rows, run by hand, the disks also kept their 32 MiB, and a smaller DELETE then went through.
The draft has `a_checkpoint_that_does_not_fit_leaves_the_old_log_and_no_draft`.

**Cost.** A nearly full disk refuses some writes that would just have fitted. [A mirror asks too](a-mirror-takes-the-room-kept-for-the-coordinators.md).
Many copies on one disk that all prepare at the same moment can still take the last room.
