# A directory that gave an I/O error was left out of a load

**Seen.** One host's file system calls were made to give EIO, beside loads. One load got 55000, "hosts do not see the same file", so the error had been taken for an absence.
When every host got the error for one of two directories, `COPY t FROM '*/rows.csv'` loaded the other and succeeded. So would one host with a folder of its own.

**Cause.** The walk asked `Path::is_dir`, which answers no to any error.

**Fix.** Only "not found" means no. Any other error fails the statement, with 58030.

**Test.** The reproduction of the same name.
