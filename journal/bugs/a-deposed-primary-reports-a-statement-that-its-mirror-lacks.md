# A deposed primary reports a statement that its mirror lacks

`open_writes_outlast_cuts` failed once with 40001, where a client should notice nothing. No commit was lost.

A primary was cut off from its mirror, but not from the leader. A round of a COPY had ended there, and `mirror_work` was waiting for the mirror. The leader promoted that mirror.
The old primary heard so, stopped waiting, and reported success. Usually the coordinator has by then seen the change, and runs the statement again. This time the report came first.
The round counted, the new primary lacked it, and so it refused the transaction.

`mirror_work` now fails if the copy's tenure has ended, so the statement is run again in either order. The cause was read from the logs and the code. No test stages that order.
