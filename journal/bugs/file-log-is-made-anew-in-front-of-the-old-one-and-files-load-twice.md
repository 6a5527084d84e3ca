# A file log was made anew in front of the old one

With another schema first in the search path, CREATE TABLE IF NOT EXISTS made an empty log there, and every file was loaded again.

A name without a schema now means the log of that name which has this table's files, wherever it lies, and then the one that the path leads to. A log off the path counts only if its owner may
load the table, so none can be planted. A new log goes beside its table where it can. All of a load's rounds use the one whole name.

Tests: the reproduction, and `a_file_log_is_found_whatever_the_search_path`. Cost: one more query for each log of that name.
An independent review found that a loader who could not read the log still made a second one. Such a log is now asked by its owner's right, and the load gives 55000 if it has the table's files.
Test: `no_second_file_log_is_made_because_the_loader_may_not_read_the_first`.
