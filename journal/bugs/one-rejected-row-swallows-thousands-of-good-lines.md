# One rejected row swallowed thousands of good lines

Two stray quotes, two NULs under ESCAPE 'OFF', lines that end in CR or a quote in the header joined thousands of lines into one row, which a reject limit counted once.

Before `Parser::sift` rejects a row, it now parses each of the row's later lines by itself. If one is a good row, the load fails. Otherwise a row whose shape is at fault counts
once for each line. A NUL quotes nothing. A header fails the load if it never ends, or, under a reject limit, if it has a line inside it that looks like a row.

Tests: the reproduction, and `a_rejected_row_takes_no_good_line_with_it`.
Cost: a true row of several lines fails the load if it is bad and one of its lines is itself a good row. PostgreSQL loads nothing after a header that never ends, and says nothing; here that is 22P04.
An independent review found that a header with two names of two lines each, as a spreadsheet writes them, was refused. A delimiter between quotes no longer counts.
Not done: two stray quotes that make one *valid* row still do so, as in PostgreSQL.
