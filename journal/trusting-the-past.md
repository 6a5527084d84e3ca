# Trusting the past

Independent tests found that history got round today's rights in five ways, that one moment gave two answers, and that one wrong clock erased or misdated it.
The options that lost were weighed by reasoning. None was built or measured.

## Rights

A table's grants and policies of today can be applied to its old rows. A view's cannot, since it hides by its text and by the rows that it consults.

| Option | Outcome |
| --- | --- |
| Run today's text over the old rows | Lost. December's report would change with its view, and a deleted entitlement would still count. |
| Refuse every view to a role that cannot read its tables | Lost at first, since it ends the past for everyone who reports through views. With a grant to lift it, it won. |
| Refuse if the consulted tables have changed since | Lost. Nothing says which table holds the entitlements, and the other one always changes. |
| Refuse what has been redefined, and guards that read several tables | Built in 0.4.0, and lost. A guard was a barrier view, a SECURITY DEFINER function, or a view that can tell who asks. |

One table can hold both the entitlements and what they guard. To tell when a guard uses it so:

| Option | Outcome |
| --- | --- |
| Look for OVER, HAVING and a WITH query that is read twice | Built first, and lost. It missed an aggregating subquery, a CASE, a loop and a second call. |
| Refuse every guard that aggregates | Lost. Sums of one's own rows are the commonest guarded report. |
| Inspect the bound plan | Lost. Who asks is a constant by then, and a PL/pgSQL body has no one plan. |
| Follow each value's origin through the syntax | Built in 0.4.0, in 1,050 lines, and lost. Each of six independent tests found a mask that it missed. |

Whether an expression is a mask depends on what its author meant, so no analysis can finish that job. Now nobody borrows rights in the past, unless the owner grants HISTORY.

| Question | Answer, and why |
| --- | --- |
| Is HISTORY a bit among the privileges? | No, a list of its own. `GRANT ALL` must not give it, and `pg_dump` silently drops a letter that it does not know. A dump has it as a security label. |
| Whose rights has an inner view without it? | The current user's. With the outer owner's, the outer view could show more than it did then. |
| Does it outlast a change of owner? | Only for later moments. Otherwise a role could write a function, have it mended and taken over by a superuser, and run the old text as that. |
| Does it pass to a new view of the same name? | No. Its owner has never seen the old one's text. |

## Policies read the present

Under `ledgerline.as_of` a policy's subquery would have read old entitlements, so it was refused, with a hint at FOR SYSTEM_TIME. That took no view, and hinted at the setting.
One mechanism now serves both: the binder swaps its catalog for a part of a statement, and names that part's storages by their moment. A view goes back, and a policy comes forward.
A call that the session makes before planning can leave the past too. One that the plan makes for each row has only the statement's catalog, so it must read no table and be the same in both.

An independent review found two places that still had only the statement's catalog. `has_table_privilege('gate', …)` in a policy asked about a `gate` that had since been rebuilt,
and so opened rows that are closed today. Such functions are now refused, as system relations are. And PL/pgSQL, which binds each query once by itself to see whether it needs
a session, did not know that it was in the past, and failed on a policy whose function is newer than the moment.
The binder also skipped its preparations for calls if the moment had no function at all. The first tests missed both, since their moment had a function, and no PL/pgSQL read the table.

## Dropped relations

A dropped table's last grants could have been made revocable, but a REVOKE names only what exists. So the relation that has the name today must confirm them.

## One answer

Having the leader wait for the commits that are under way is cheapest, but a later leader whose clock is behind knows nothing of that wait.
A mark in the log would need a new cluster version. An empty commit is such a mark already, since dates never fall, and every build understands it.

## Clocks

From the log alone, a clock that was ahead and is put right looks just like one that falls behind. Dating earlier commits anew would mend the first, and give moments two answers in the second.
So the wrong date must not be written, and other hosts' clocks outvote the leader's. Standbys read them too, so that a new leader has their votes from its first commit, the dead host's included.
That cannot help if most clocks are wrong together, as on one machine. Only expiry has a second guard for that: it follows the monotonic clock within a factor of ten.

0.4.0 told a correction from a new error by the longest earlier step forward, to spare history when clocks are reset to long ago. Clocks that crept ahead in five steps defeated it.
Now every moment from the time shown to the time reached is refused. The price is that a reset to 1970 ends all unnamed history by timestamp. Named snapshots and UNDROP remain.
Commits alone miss a setback on an idle cluster, so from version 6 the leader looks at its clock four times a second and logs one.
At version 5 the state is written exactly as 0.4.0 writes it, and only read more strictly.
Giving its two spare fields the values that make 0.4.0 refuse the most was built first, but left the coordinators of two builds unalike.

## Columns from before version 5

A renumbering left no record then, and guessing by names and types missed a swap of both. But it always copies the rows, so a table that has kept a storage has had none. Any other is refused.
