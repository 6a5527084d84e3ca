# An ASOF RIGHT or FULL JOIN without an alias was an equality join

- **Found by** a review of the fix for the plain form.
- **How it showed.** Only equal times matched.
- **Cause.** Only inner and left joins were recognised as ones that could be meant.
- **Fix.** Every kind is. Without an alias these get 42P09, and with one 0A000.
- **Tests.** The reproduction of this name.
- **Cost.** None.
