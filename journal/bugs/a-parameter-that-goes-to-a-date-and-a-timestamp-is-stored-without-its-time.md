# A parameter that went to a date and a timestamp was stored without its time

- **Found by** a review of the fix for the types of parameters.
- **How it showed.** `INSERT ... SELECT 2, $1, $1` stored midnight, where PostgreSQL gives 42P08.
- **Cause.** The check went by the syntax of one row of VALUES and of plain assignments.
- **Fix.** It is in `assign`, through which every value reaches its column.
- **Tests.** The reproduction of this name.
- **Cost.** None.
