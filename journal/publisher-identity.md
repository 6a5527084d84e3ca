# Knowing that a connection has reached the publisher

## The problem

A subscription opens connections in ten places, and an address can lead elsewhere between any two. Three of them compared the system identifier and the timeline.
Those two are the same for each database of a server, for its standbys, and for a copy of its disk. The options that lost did so by reasoning, and were not built.

| Option | Why it lost or won |
| --- | --- |
| Add the comparison to each caller | The next caller forgets it, and twins pass. |
| Compare in every connection | IDENTIFY_SYSTEM needs a WAL sender, of which a publisher may have just two. A standby does not tell its timeline in SQL. Twins still pass. |
| Store the database's id | It needs a new format, and would not protect version 6. A slot's name is unique in its server and belongs to one database, which says as much. |
| **Check the first connection against the position and the slot, and have each further one reach the same run of the same server** | The stream's overlap proves the history, and the postmaster's start time carries that proof to the copy and to every question. |

A listing has no stream. It wants the slot in its database, and a log that reaches the position. A refresh also wants a subscription that has not found the log diverged.
Before there is a position nothing is stored about the server, so the first stream checks each listed id against its name, and REFRESH matches by both.

DROP is the documented remedy after a promotion, so it takes any timeline. There it leaves a slot that could be another subscriber's.
At another system it is refused, since going on would leave the real slot to fill the publisher's disk.

## What stays

- A copy of the disk that has the slot, and whose log has grown past the position, passes a listing until the worker has read from it, and one with `refresh = false` even then. It has the same ids for all tables that are older than the copy.
- If both the database and `slot_name` are changed, only the overlap and the slot's position tell the new database from the old.
