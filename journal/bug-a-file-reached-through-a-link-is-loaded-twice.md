# A file that was reached through a link was loaded twice

An external table's locations were listed one by one, and repeats were dropped only by name. A file log had the same fault from one run to the next.

`MatchedFiles` now compares the inodes of all the locations, and gives 55000 as one listing does. A listing also gives each file's real name, and the file log records that. An older entry under the link's name is still honoured.

Tests: the reproduction, and `a_file_log_knows_a_file_however_it_is_reached`.
Format: `Listed` and `LoadFile` gain the advisory field `real_name`, so at cluster version 1 a file log knows a file only by the name that reached it.
Not done: to a file log, two hard links that are loaded in different runs are two files. Inodes are reused, so they cannot be logged.
