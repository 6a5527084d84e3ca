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
as is a fetch after a change of the table's policies. A new object that shadows a name in the function's body is not watched.

## A function that reads more than tables

The watch knew tables and system views, so it missed a sequence that is read as a table, and `to_regclass`. Two more cases would have left a third.
Both lists are now of what is known to be harmless. Whatever a function reads that is no plain table is one thing, *system state*.
Every statement counts as a change of it, except reads and writes of plain tables that have no effect, and the commands of cursors and savepoints.

| Option | Outcome |
| --- | --- |
| A watch for each kind: sequences, names, locks | Not built. It refuses less, but `pg_sequences` and `pg_settings` are of two kinds, and each new kind is a wrong answer until it is found. |
| Count every statement, writes of tables too | Not built. It refuses a loop that looks up names and logs them. |
| Count moves of sequences where they are served | Not built. A query runs ahead, so its own `nextval` would refuse its own fetch, and only in some runs. |
| Count statements, and the fetches of another query that has an effect | Chosen. |

**Cost.** A loop whose function asks the catalog is refused if its body inserts into a table with a `serial` column. STABLE mends that.
`current_user` and `current_setting` are too common for that, and were at first left out. A trial then gave stale values after SET ROLE and after a change of `lock_timeout`.
So the role and the built-in settings are compared by value. A `current_user` outside any VOLATILE function is still that of the query's start.

## A `set_config` beside a function of constants

0.4.0 put a select list's change in force during the calls to its right, and guessed from the syntax which outputs PostgreSQL computes first. Keys, aggregates and later rows each broke the guess.
Now every such call notes the settings that it reads, and the plan may not change one, wherever the two stand. A plain `current_setting` had that rule already.
Counting the time zone as read by every function was rejected: it refuses `SELECT set_config('timezone', zone, false) FROM account WHERE id = me()`.
It counts if the function's queries depend on it, or if the function takes, gives or names a time.

A statement that computes each expression once still makes its calls from left to right, since `VALUES (nextval('s'), reference())` is everyday SQL.
Where an effect cannot be computed ahead, as in a whole `ROW(...)`, a function that could miss it is refused.
