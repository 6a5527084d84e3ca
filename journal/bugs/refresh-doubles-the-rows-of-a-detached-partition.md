# REFRESH doubles the rows of a detached partition

- **Found by** an independent test.
- **How it shows.** A partition of a followed root was detached on both sides, so FOR ALL TABLES published it by itself. After a REFRESH it had each row twice, in the state `following`. One that is emptied on the subscriber first has each once.
- **Cause.** The root stays listed, so it is no former table, and `check_has_no_earlier_rows` knows nothing of the partition.
- **Still open**. The reproduction of this name is an expected failure.
