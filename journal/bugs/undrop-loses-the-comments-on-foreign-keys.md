# UNDROP lost the comments on foreign keys

**Found by.** An independent test.

**Seen.** The keys came back without them.

**Cause.** The keys are made anew, with other ids.

**Fix.** Their comments are copied by the keys' names.

**Test.** The reproduction.

**Cost.** None.
