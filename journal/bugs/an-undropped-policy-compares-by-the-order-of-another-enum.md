# An undropped policy compared by the order of another enum

- **Found by** an independent test of definitions and rights.
- **How it showed.** A role saw the `secret` rows once the enum had been made anew in another order.
- **Cause.** A cast's type was matched by name alone.
- **Fix.** It passes the checks that a column's enum or domain does.
- **Tests.** The reproduction of this name, and `what-comes-back-follows-its-schema-and-keeps-its-meaning.py`.
- **Cost.** UNDROP, CLONE and `restore --table` refuse more, until the type is as it was.
