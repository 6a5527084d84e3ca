# A LATERAL query draws once to the left of a volatile subquery (open)

- **Seen:** By an independent review. In `t, LATERAL (SELECT nextval('s'), (SELECT random()), t.id) d`, all rows of `t` get the same value. 220bd883 gives each its own, though it has the fault if the subquery calls `nextval` instead.
- **Cause:** `keep_order_of_calls` computes the call beforehand, in a projection that uses no outer column. That seems then to be computed once.
- **Not done:** No fix has been tried. Either leave the calls of a correlated list in place, or have decorrelation draw that projection for each outer row.
- **Test:** `wrong/a-lateral-query-draws-once-left-of-a-volatile-subquery.sql`, an expected failure.
