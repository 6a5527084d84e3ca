# A view made beside an ATTACH reads another column

**How it showed.** A view on a staging table was committed beside the ATTACH or EXCHANGE that gave that table's columns other numbers. It then read another column of the same type.

**Cause.** A view's premise was only that the number still had its type.

**Fix.** A new definition also takes for granted that its columns' names have not moved to other numbers, and a change that moves them takes for granted that it has seen every view.

**Tests.** `of_two_changes_that_break_each_other_the_second_to_commit_fails`.

**Cost.** Whichever of the two commits second fails with 40001.
