# `backup` said that the archive had everything, though it lacked a repaired file

- **Found by** an independent test.
- **How it showed.** A restore gave XX001 after a successful `backup` of a healthy cluster.
- **Cause.** Nothing remembered that a file had been sent damaged, and an increment sends only new files.
- **Fix.** An empty object under `damaged/` notes each such file. Every round lists those, and sends any that is sound by now. `backup` fails, and names the table, while one is left.
- **Test.** The reproduction of this name.
- **Cost.** Each round lists one small folder, on the leader and on each changed segment.
- **Left.** A file that release 0.5 sent damaged has no note, and waits for the next base or `backup --full`.
