# PERFORM FROM always found a row

- **Found by** an independent test of answers.
- **How it showed.** In a PL/pgSQL function that was called for each row, `PERFORM FROM t WHERE ...` always set FOUND.
- **Cause.** A query counted as a list of expressions if each of its outputs was one, which holds for a query without outputs.
- **Fix.** Its plan must be only a select list too.
- **Tests.** The script of this name.
- **Cost.** None.
