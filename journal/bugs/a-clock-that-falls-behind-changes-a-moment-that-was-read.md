# A clock that fell behind changed a moment that had been read

**Found by.** A review of the fix for moments with two answers.

**Seen.** A later DELETE was dated before the moment.

**Cause.** Nothing in the log said that the moment had been read.

**Fix.** The empty commit that settles a moment does, and dates never fall.

**Test.** The reproduction.

**Cost.** None more.
