# Borrowed SQL on PostgreSQL's own grammar

Analysts bring QUALIFY, ASOF JOIN and the like from other warehouses. Ledgerline's grammar is PostgreSQL's, unchanged, and a borrowed spelling must never alter a statement that PostgreSQL accepts.

| Option | Verdict |
| --- | --- |
| Fork the grammar | New keywords would take names away from users, and each upgrade of the library would need the fork again. Not built. |
| Blank the clause out and parse it apart, as for Greenplum's clauses | Those stand once, at the top of a statement. These nest in any subquery, and would have to be matched back by location. Not built. |
| Respell it in PostgreSQL's words around a marker, and use that only if the original fails to parse | Built. A statement that PostgreSQL accepts then keeps its meaning by construction, and the guesses about tokens can be loose. |

One common spelling parses in PostgreSQL: in `FROM sale ASOF JOIN rate ON sale.at >= rate.at`, `asof` is an alias. It is translated only if the hidden name is then used, which PostgreSQL would refuse.

**An alias** is bound again from its syntax at each use, since WHERE is bound before the select list. That is why a volatile one is refused.

**DISTINCT and `median` over a window.** A bag of the frame's values serves every frame, but does not spill, and the usual frame is a whole partition of any size.
So where the frame allows, an earlier window picks the rows that matter and a plain aggregate is filtered to them. The bag serves only the other frames.

**The approximate aggregates are exact.** A sketch would save the shuffle of the different values, at the price of a new state in every form of aggregation. It was not built, and its gain was not measured.

**"und-x-icu"** becomes a key of bytes in the binder, so no operator knows of collations. The key ends in the text itself, which breaks ties as PostgreSQL does and lets `min` give the text back.
