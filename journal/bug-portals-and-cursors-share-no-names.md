# Portals and cursors share no names (open)

**Shows.** Execute cannot read a cursor that DECLARE made, nor FETCH a portal that Bind made. Both give 34000. In PostgreSQL they are one thing.

**Likely cause.** The connection keeps the portals, and the session keeps the cursors.

**History.** The build before the recent fixes was wrong here too. No fix has been tried.

**Test.** `promise/portals-and-cursors-share-no-names.py`, an expected failure.
