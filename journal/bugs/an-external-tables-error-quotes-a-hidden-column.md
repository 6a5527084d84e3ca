# An external table's error quoted a column that a view hid

- **Seen:** By an independent review. A view left out an external table's date of birth. Its reader ran `SET DateStyle = DMY`, and the error quoted `12/25/1980`. So did a SECURITY DEFINER
  function's. PostgreSQL's `file_fdw` does not convert a column that the query leaves out.
- **Cause:** Every column of a text file is parsed, by the reader's settings, and the error was that of a COPY.
- **Fix:** If the role may not read the table itself, or the query is within a SECURITY DEFINER function whose caller may not, a row's error keeps only its SQLSTATE and the table's name. The log has all, as before.
  The first fix hid it in every such function, even from the table's owner. Now each caller on the way is checked, since any of them could catch the error.
- **Test:** `external::a_bad_row_is_not_quoted_to_a_role_that_reads_it_by_anothers_right`.
- **Cost:** Those errors name no file or line. `CopyIn` has a new field, which a host of an earlier build skips. The reader can still tell that a row failed, and so that some date's day is over 12.
