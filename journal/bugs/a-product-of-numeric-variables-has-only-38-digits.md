# A product of numeric variables has only 38 digits

This is open.

- **How it shows.** A loop that computes 40! in a variable of type `numeric` fails with 22003, and so does a function that squares an argument of 1e30. A column of that type has no such limit.
- **Cause.** A variable or an argument is bound as a literal, and `Fixed::of` takes a literal of few places for a decimal, whose sums and products [have 38 digits](../../docs/compatibility.md).
- **Why it is not mended.** Nothing tells such a value from a written literal, whose type is also that of stored definitions and of plans that compare a column with it. No mark was tried.
- **Test.** The reproduction, which is expected to fail.
