# Calls that could miss a change

**Problem.** A cursor's query runs ahead of its reader, and a function of constants is called before its query. So each can miss an effect that PostgreSQL's would see.
A loop that fetched each order with the credit left spent 180 of 100.

## Writes between fetches

| Option | Outcome |
| --- | --- |
| Run the whole query again | Not built. Rows without an order cannot be resumed. |
| Make every such call at its fetch | Not built. A loop that writes other tables would pay a query for each row, in place of one join. |
| Compute ahead, and bind the select list again after such a write | Built, and in 0.4.0. It took about 900 lines, and still missed calls in WHERE, views, subqueries and set operations, and all calls once a function was replaced. Binding again lost collations, time zones and roles, each a bug of its own. A COMMIT took 6 s for a stale held cursor of 100,000 rows. |
| Refuse the fetch, going by the names in the function's body | Not kept. A view, a policy or dynamic SQL hides the table, so any write at all had to count. |
| Refuse the fetch, going by the tables that the call has read | Chosen. |

Refusal was first built and withdrawn, since it stops a loop that reads `balance(id)` for each account and posts to that account alone, which is right. That judgement was wrong:
the loop is mended by one word, STABLE, whereas a stale value is silent.

The binder notes the tables that it meets inside an inlined or compiled VOLATILE function. For an interpreted one, the session notes those that its statements read.
If none of them changes, the function would take the same branches again, so that set is exact. It joins the settings that a result already carried.
A function in FROM has returned all its rows by the first fetch, so only a write before that counts.

An independent review found that this refused `FOR r IN SELECT ... WHERE balance(id) > 0 ORDER BY id LOOP`, which 0.4.0 got right: a sort has tested every row by the first fetch.
So the FROM and WHERE of an outermost query that sorts or groups count as a function in FROM does. Its select list does not, since PostgreSQL puts off a volatile output until after the sort.
The review also found stale values for a call in a later row of VALUES or in the argument of a lateral function, and for a function that reads a system view. Those are now refused,
as is a fetch after a change of the table's policies.

A second review found stale values after a temporary clone took the table's name, and after SET ROLE under a policy.
A look-up of a name, as by `to_regclass`, now counts as a read of `pg_class`, and a sequence is watched by the count of the session's moves.
The role counts only under a policy, and the search path only if a namesake exists, since they otherwise change no value.
A function that catches the error of a missing table is still not watched. Noting the failed look-up in the binder did nothing: such a body is interpreted, and the session notes only the reads of statements that bind.

## A `set_config` beside a function of constants

0.4.0 put a select list's change in force during the calls to its right, and guessed from the syntax which outputs PostgreSQL computes first. Keys, aggregates and later rows each broke the guess.
Now every such call notes the settings that it reads, and the plan may not change one, wherever the two stand. A plain `current_setting` had that rule already.
Counting the time zone as read by every function was rejected: it refuses `SELECT set_config('timezone', zone, false) FROM account WHERE id = me()`.
It counts if the function's queries depend on it, or if the function takes, gives or names a time.

A statement that computes each expression once still makes its calls from left to right, since `VALUES (nextval('s'), reference())` is everyday SQL.
Where an effect cannot be computed ahead, as in a whole `ROW(...)`, a function that could miss it is refused.
