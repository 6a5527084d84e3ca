# A file that was reached through a link was loaded twice

An external table's locations were listed one by one, and repeats were dropped only by name. A file log had the same fault from one run to the next.

`MatchedFiles` now compares the inodes of all the locations, and gives 55000 as one listing does. A listing also gives each file's real name, and the file log records that. An older entry under the link's name is still honoured.

Tests: the reproduction, and `a_file_log_knows_a_file_however_it_is_reached`.
Format: `Listed` and `LoadFile` gain the advisory field `real_name`, so at cluster version 1 a file log knows a file only by the name that reached it.

An independent review found that a file was still loaded twice by way of a hard link, or by its own name if an older log had the link's, and now also if its folder moved and the link followed.
Inodes are reused, so they cannot be logged. `session/file_aliases.rs` takes the entries of the same size and time, and asks the hosts whether their names lead to the same inode.
If such a name leads to no such file any more, and ends as the file's does, the load gives 55000. Test: `a_file_log_knows_a_file_that_it_has_under_another_name`.
Cost: in each round, a listing for each entry that has the size and time of a file that is to be loaded.
Below cluster version 3 a file is logged under the name by which it was reached, which an older build looks for.
