# A filter passes a sequence beside a window (open)

**Shows.** A subquery has `nextval('s')` and `rank() OVER (ORDER BY id)` in its list, and the outer query says `WHERE id = 10`. That row gets 1, and one value is drawn. PostgreSQL gives it 10, and draws for every row.
220bd883 did the same, unless the condition had a subquery. No value is given twice.

**Cause.** A condition sinks through the select list, and stops at the window. In PostgreSQL one that cannot pass the window stays above the list too.

**Still open.** The plan does not show whether a window belongs to the list's own query or to one in its FROM, where the condition does come first. A fence from the binder would also stop a condition on the
partition's keys and a bound on the rank, and PostgreSQL draws nothing for the rows that those drop.

**Test.** `wrong/a-filter-passes-a-sequence-beside-a-window.sql`, an expected failure.
