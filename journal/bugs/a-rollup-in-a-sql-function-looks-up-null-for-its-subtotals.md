# A ROLLUP in a SQL function looked up NULL for its subtotals

- **Found by** an independent test of clients.
- **How it showed.** Monthly subtotals got no budget once the report was a function's body.
- **Cause.** The arguments of an inlined call were matched with the grouping keys only outside any body, since a body's queries count their depth anew.
- **Fix.** A call is known by the depth of both its body and its query.
- **Tests.** The reproduction of this name.
- **Cost.** None.
