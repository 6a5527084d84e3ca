# A subquery of a sorted cursor failed for a row that is never read

- **Found by** a review of the fix.
- **How it showed.** A sorted cursor failed for an error in the subquery of a row that it never read.
- **Cause.** For the second run, a subquery was lifted above a limit, but not above a sort.
- **Fix.** It is lifted above a sort whose keys do not use it too.
- **Test.** The regression of this name.
- **Cost.** Such a cursor fingerprints its rows, as others with a written order do.
