# An INSERT that passes `nextval` to a function in each row takes minutes (open)

- **Found by** the fix for [calls of constants in VALUES](an-insert-that-calls-a-function-in-each-row-of-values-takes-minutes.md), which lists the cases that it left.
- **How it shows.** 10,000 such rows are not done after 30 s. Release 0.3.0 bound its statement for each call too.
- **Cause.** A call whose argument waits for an effect needs a binding of the whole statement for itself.
- **Left to try.** Have one binding ask for effects and calls alike, with each call's arguments in terms of the earlier results.
- **Test.** The reproduction of this name.
