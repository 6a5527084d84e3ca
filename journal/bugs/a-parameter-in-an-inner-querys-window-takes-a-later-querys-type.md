# A parameter in an inner query's window took a later query's type

- **Found by** a review of the fix for parameters in windows.
- **How it showed.** A timestamp became a date, and lost its time.
- **Cause.** A window counted as last in its whole statement, and not in its own SELECT.
- **Fix.** The types from a SELECT's windows are decided when that SELECT ends.
- **Tests.** The reproduction of this name.
- **Cost.** None.
