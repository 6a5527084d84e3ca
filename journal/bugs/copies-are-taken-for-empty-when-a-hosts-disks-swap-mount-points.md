# Copies were taken for empty when a host's disks swapped mount points

- **Found by** an independent test.
- **How it showed.** Each copy started in a new folder beside its whole one, and a rollback was offered.
- **Cause.** A link that led nowhere was given an empty folder at its end.
- **Fix.** Such a link is moved to the disk that has the folder. If none has, and some disk does not work, the copy does not start. Of two folders, the one with the later commit is used.
- **Test.** The reproduction of this name.
- **Cost.** A copy on a replaced disk waits while another of the host's disks is dead, until that is taken off the list. Stand-ins serve meanwhile.
- **Left.** A second folder that holds data is named in the log, and deleted only when the copy leaves the host.
