# A loop that read a long array copied it each time

- **Found by** the fix of filling such an array.
- **How it showed.** The time of a loop over `ids[n]` grew with the square of the array's length.
- **Cause.** Each expression was bound with a copy of the variable, which it then walked from the start.
- **Fix.** A variable keeps a directory of every 64th element. Binding takes one element, or the length, from where the array lies. Assignments use the directory too, so they may go in any order.
- **Left.** A query with a FROM clause, a slice, and any other function of the array still copy it once for each statement.
- **Test.** The reproduction of this name, and `long_array_variables.sql`.
