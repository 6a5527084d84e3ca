# A subquery of a sorted cursor fails for a row that is never read

- **Found by** a review of the fix. It is open.
- **How it shows.** A sorted cursor fails for an error in the subquery of a row that it never reads.
- **Cause.** A subquery is lifted above a limit, but not above a sort.
- **Left to try.** Lift it above a sort that does not use it.
- **Test.** The reproduction of this name.
