# JDBC could not call a routine that has a result or an OUT parameter

Found by an independent test of clients. `{? = call f(?)}` gave 42883.

- **Cause.** The driver sends a parameter of type void for each output, which was taken for an argument.
- **Fix.** As in PostgreSQL, it is left out of the arguments of a function, a built-in one too, and is untyped in a CALL.
- **Test.** The reproduction of this name, and `jdbc-cannot-call-a-built-in-function.py`.
- **Cost.** None.
