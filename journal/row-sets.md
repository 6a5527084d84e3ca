# Granting a statement its rows together

## The problem

Beside 15 writers of six hot rows, an UPDATE of all six [waited for over 40 s](runs/fault-checks.md). It took its rows one by one, in the order of their hashes, while the others took them in the order of their keys.
Each cycle made it give up its rows and go to the back of every queue. The least that it could wait is one turn of the queue, as any other writer does.

## The options

1. **Lock the table after four such tries.** That was in place, and each try could take a turn of several queues.
2. **Lock the table after one.** Not built. One conflict would then make every writer of the table wait for its longest open transaction.
3. **Join all the queues at once, and take each row as it comes.** Not built. A transaction would have many waits, and a grant could close a cycle that no search sees.
4. **Join all the queues at once, and take no row until it can have all.** Built. The statement holds nothing while it first waits, so it is in a cycle only by its place in a queue.
   The transaction for which it waits then passes it, which removes waits and adds none.

The cost of the last is that a later writer waits for a row that nobody holds yet. Before, it did so or not by the order of the hashes.

## The result

Fifteen clients each changed three rows in a transaction, half of them hot, with pauses of up to 150 ms. Three more updated ranges of 2 to 200 rows. One run of 40 s each, on a busy machine. Both sums were right.

| | Range updates: count; median; worst | The others: count; median; worst |
| --- | --- | --- |
| The first option | 10; 15 s; 22 s | 287; 1.0 s; 11 s |
| The last | 31; 2.7 s; 3.4 s | 295; 2.2 s; 5.4 s |

PostgreSQL's isolation specs show no new difference.
