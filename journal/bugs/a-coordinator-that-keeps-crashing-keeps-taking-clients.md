# A coordinator that kept crashing kept taking clients

**Showed.** Each retry went to the first address of the DSN, and died with that process. If it led, it won each election again.

**Cause.** Nobody counted a coordinator's deaths.

**Fix.** The other two do. From the third it hands over and refuses clients with 57P03, for as long as a copy would wait.

**Test.** The reproduction.

**Cost.** One more election, if it has won again.
