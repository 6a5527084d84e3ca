# A host whose clock said 1970 could not join

**Seen.** It never joined, and logged no reason.

**Cause.** The members' certificate is valid from 1975, and each member checked that against its own clock.

**Fix.** Members check it as of a fixed day, so secrets that exist already work too.

**Test.** The reproduction.

**Cost.** None: that certificate was never meant to expire.
