# A header that ended in a carriage return swallowed rows

**How it showed.** With HEADER, `id,note<CR>1,a<LF>2,b<LF>` loaded one row and gave no error. A file whose rows end in CR, and whose quoted values have line feeds, could load none.
An independent review found it by comparing generated input with PostgreSQL, which gives 22P04.

**Cause.** The header ran to the first line feed outside quotes, and was refused only if it had more carriage returns than line feeds.

**Fix.** It is also refused if it goes on after a carriage return that is neither quoted nor escaped.

**Test.** The reproduction.

**Cost.** A header with a stray carriage return now fails with 22P04, as in PostgreSQL, even if what follows it is no row.
