# A loop that reads a long array copies it each time

It is open.

- **Found by** the fix of filling such an array.
- **How it shows.** The time of a loop over `ids[n]` grows with the square of the array's length.
- **Cause.** Each evaluation copies its variables.
- **Left to try.** Share a long variable's bytes with the expression.
- **Test.** The reproduction of this name.
