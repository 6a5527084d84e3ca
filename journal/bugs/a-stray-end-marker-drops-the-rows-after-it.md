# A stray end marker dropped the rows after it

**How it showed.** `a<CR><LF>\.<LF>b<CR><LF>` from a client loaded one row, and PostgreSQL gives 22P04. So it does for a `\.` inside a header in the text format, which was passed over.
An independent review found both with generated input.

**Cause.** Only the ends of rows were compared, and a header was not looked into.

**Fix.** Both give 22P04, except under a reject limit, where lines may end as they like. A header that goes on after `\.<CR>` is refused even there.

**Test.** The reproduction, beside PostgreSQL.

**Cost.** Such data loaded before, even when no row was lost by it.
