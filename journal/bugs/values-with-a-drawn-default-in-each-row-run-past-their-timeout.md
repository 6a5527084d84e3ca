# VALUES with a drawn default in each row run past their timeout

- **Found by** a review of the fix.
- **How it shows.** An INSERT says DEFAULT in 1,000 rows, and the default's function has a random OFFSET. Under a timeout of 12 s it once gave 57014 only after 276 s. Release 0.3.0 took 0.3 s, but drew once.
- **Cause.** `drawn_default` makes a subquery of each DEFAULT. Which step misses the timeout is not known.
- **Fix.** Past 100 such rows the default is [one subquery above the VALUES](a-default-that-draws-with-its-owners-rights-draws-one-for-all.md), and a flag says which rows take it.
- **Tests.** The reproduction of this name.
