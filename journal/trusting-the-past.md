# Trusting the past

Independent tests found that history got round today's rights in five ways, that one moment gave two answers, and that one wrong clock erased or misdated it.
The options that lost were weighed by reasoning. None was built or measured.

## Rights

A table's grants and policies of today can be applied to its old rows. A view's cannot, since it hides by its text and by the rows that it consults.

| Option | Outcome |
| --- | --- |
| Run today's text over the old rows | Lost. December's report would change with its view, and a deleted entitlement would still count. |
| Refuse every view to a role that cannot read its tables | Lost. It ends the past for everyone who reports through views. |
| Refuse if the consulted tables have changed since | Lost. Nothing says which table holds the entitlements, and the other one always changes. |
| Refuse what has been redefined, and guards that read several tables | Chosen. A guard is a barrier view, a SECURITY DEFINER function, or a view that can tell who asks. |

One table can hold both the entitlements and what they guard. To tell when a guard uses it so:

| Option | Outcome |
| --- | --- |
| Look for OVER, HAVING and a WITH query that is read twice | Built first, and lost. It missed an aggregating subquery, a CASE, a loop and a second call. |
| Refuse every guard that aggregates | Lost. Sums of one's own rows are the commonest guarded report. |
| Inspect the bound plan | Lost. Who asks is a constant by then, and a PL/pgSQL body has no one plan. |
| Follow each value's origin through the syntax | Chosen. Every kind of node must say what it does with a value of several rows. |

A plain view that treats all readers alike still shows the old rows of all its tables.

A dropped table's last grants could have been made revocable, but a REVOKE names only what exists. So the relation that has the name today must confirm them.

## One answer

Having the leader wait for the commits that are under way is cheapest, but a later leader whose clock is behind knows nothing of that wait.
A mark in the log would need a new cluster version. An empty commit is such a mark already, since dates never fall, and every build understands it.

## Clocks

From the log alone, a clock that was ahead and is put right looks just like one that falls behind. Dating earlier commits anew would mend the first, and give moments two answers in the second.
So the wrong date must not be written, and other hosts' clocks outvote the leader's. Standbys read them too, so that a new leader has their votes from its first commit, the dead host's included.
That cannot help if most clocks are wrong together, as on one machine. Only expiry has a second guard for that: it follows the monotonic clock within a factor of ten.
