# A `set_config` beneath a query misses a function that cannot be compiled (open)

- **Found by** the fix for [one in the same select list](a-set-config-in-a-view-misses-a-function-that-cannot-be-compiled.md).
- **How it shows.** A FROM item sets the time zone, or an output sets it to a column's value. A function of constants that uses EXECUTE gives the day of the old zone.
- **Cause.** The session calls the function before the plan runs, when it is not known whether the change will be made, or to what.
- **Not built.** A refusal would also meet the functions that do not depend on the zone, which are answered rightly.
- **Left to try.** Carry the changes of a query's only FROM item up to its select list.
- **Test.** The reproduction of this name.
