# Trying to break the rules of 0.5

Nine simple rules replaced code that guessed. An independent review spent half an hour against them, with psql and psycopg, on a release build of three hosts.
PostgreSQL 15 was the reference. It looked for lost, doubled, misread or revealed data, above all where a rule meets another new feature.

| Rule | Tried | Found |
| --- | --- | --- |
| A file log belongs to one table | Cascades, renames, clones of clones, UNDROP, attach, split, exchange, `restore --table`, a dump, a subscription's TRUNCATE. Some 1,300 loads that raced with TRUNCATE, DROP and CLONE, a fifth of them amid 13 kills. | Nothing |
| In the past nobody borrows rights | Replaced views and functions, swapped names and columns, policies added later, prepared statements, cursors, reuse, HISTORY revoked amid a transaction | Nothing |
| `host` never founds a cluster | A missing host, two `init`s at once, empty coordinators beside one host with data, an old coordinator beside two empty ones | Nothing |
| A folder's column | Enums, domains, ICU, generated columns, nested folders, files that disagree, round trips by `PARTITION_BY` | Nothing |
| JSON lines begin with an object | 14 beginnings under a reject limit, as a file, compressed and streamed in pieces | Nothing |
| A byte order mark | 21 first columns and options, round trips, a subscription | Nothing |
| Clocks that go back | Random leaps and kills of the leader, and then reads and restores of the moments noted | [A restore lacked commits](bugs/a-restore-to-just-after-a-setback-lacks-commits.md). Mended. |
| Cascades that meet | Over 2,600 random statements with domains, enums, partitions and generated columns; batches; a subscription | Nothing |
| Calls that could miss an effect | Some 5,800 cursors, loops and queries; batches with functions in defaults and domains | No wrong answer. [A refused query keeps its `setval`](bugs/a-refused-query-keeps-its-setval.md). Open. |
| A purge names what only a follower remembers | Renamed, moved, partitioned and typed tables, dropped schemas, another role's namesake | [It misses a dropped materialized view](bugs/a-purge-misses-a-dropped-materialized-view.md). Mended. |
| Hidden dates | Barrier views, nested definers, arrays, folders, prepared statements, a role's settings | [A reader's own function](bugs/a-reader-learns-hidden-dates-by-a-definer-function-of-her-own.md). Mended. |
| An analyst reads a view as of the close | Seven policies of entitlements and seven views with functions, both ways | With a table of entitlements, one way or both always worked. |

## Differences that were left

- Neither way reads a view of a PL/pgSQL function that returns rows, if the policy passes a column to a function too. The second error then blames the view's function.
- An external table refuses a domain or a generated column, also by `LIKE`.
- A cursor's STABLE function misses a later TRUNCATE, as `current_setting` once missed a later SET.
- A batch does not show its earlier rows to a CHECK's function that reads the table, yet claims to be IMMUTABLE.
- Some renumberings succeed that PostgreSQL's order of checks refuses. The five whose actions all cascade were checked, and had the right rows.
  One MERGE whose actions conflict gave 23503 only here.

## Tests that had been changed

| Test | Verdict |
| --- | --- |
| The join in `compiled_functions.sql`, with 29 outer rows for 199 | The plan is the same, and each branch still has matches. But it counted 33 pairs for 174, so it now compares the pairs. |
| The slow VALUES | Weaker. The cases of `nextval` and of a subquery had lost their tests, and any error counted as the bug. Both are back, and only a cancelled INSERT counts. |
| Free bytes on full disks | Weaker: a figure could be wrong for 30 s. The test now waits for the disks to be still, and judges one figure. |
| A held snapshot on full disks | As strict. The table must now reach a size, and VACUUM must still give 53100. |
| Exporters and a drain | Stricter: two clients, whose errors count, in the same 15 s. |
| The leader's drain | Stricter. Its old readers no longer make a drain wait, and that form passes in 4 s. Cursors do. |
| Updaters that overlap | Only its description changed. The test of independent clients also passes with its transactions of 12 s. |
