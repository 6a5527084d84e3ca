# Altering a table while it is loaded

Readers take no locks, so any ALTER is online for them. The question was what a night's load does while 10 TB are rewritten.

| Option | Why not, or why |
| --- | --- |
| Lock writers out throughout, as PostgreSQL and Greenplum do | The load waits for hours. |
| Convert old files as they are read, and let compaction catch up | The ALTER could not fail on a bad value, zones and filters would be of the old type, and a new distribution still needs a rewrite. |
| Have writers write to both tables | Every write plan gets a second form, and deletes need a map between the two tables' rows. |
| **Two passes** | The first holds the lock that UPDATE takes, which lets appenders in. The second shuts them out, and takes the files that they added. |

That lock also keeps compaction from committing, so the new files are exactly the new rows. The scan of recent files was there already, for [keys](keys.md).

The price is that UPDATE, DELETE and MERGE wait. A check alone could have let them in, but two ALTERs that each held the weaker lock would deadlock when they asked for the stronger.
There is one second pass and not a loop, so a load that is nearly as fast as the rewrite waits nearly as long.

What to do with the rows is worked out by comparing the two definitions, and not for each action. So any mix of actions rewrites once, and a key that a new distribution
begins to enforce is checked without anyone having thought of that case.
