# A REPEATABLE READ load failed when the table that it refers to spread

- **Found by** a review of the fix that lets such a table spread, before it was released.
- **How it showed.** Its next INSERT gave 40001.
- **Cause.** A statement compared the whole definition of each table that it locks.
- **Fix.** Where the rows lie is left out for a table that is only referred to.
- **Tests.** The reproduction of this name.
- **Cost.** None.
