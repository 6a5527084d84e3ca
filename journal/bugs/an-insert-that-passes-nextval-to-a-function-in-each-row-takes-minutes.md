# An INSERT that passed `nextval` to a function in each row took minutes

- **Found by** the fix for [calls of constants in VALUES](an-insert-that-calls-a-function-in-each-row-of-values-takes-minutes.md), which lists the cases that it left.
- **How it showed.** In release 0.4.0, 250 such rows took 6.8 processor seconds, and 500 took 23.
- **Cause.** A call whose argument waited for an effect needed a binding of the whole statement for itself.
- **Fix.** One binding asks for `nextval` and calls alike, and a parameter stands for each result. 500 rows take 1.1 processor seconds, and 4,000 take 6.7.
- **Left.** Each `nextval` is still a query. A subquery as the argument, or a function that changes a setting, still takes the square of the rows.
- **Test.** The reproduction of this name.
