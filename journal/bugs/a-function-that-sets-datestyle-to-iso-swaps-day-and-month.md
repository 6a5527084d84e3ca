# A function that set DateStyle to ISO swapped day and month

- **Found by** an independent test of routines.
- **How it showed.** In a session that reads the day first, 1 February was stored as 2 January.
- **Cause.** A routine's setting was completed to 'ISO, MDY' when it was defined.
- **Fix.** It is kept as 'ISO', and `Settings::completed` adds the order wherever a value comes into force.
- **Tests.** The reproduction of this name.
- **Cost.** None. A routine that was defined before has lost the difference, and must be altered.
