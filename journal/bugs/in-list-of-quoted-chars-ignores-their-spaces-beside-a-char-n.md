# In list of quoted chars ignores their spaces beside a char n

**How it showed.** `char(n) IN` a list of `"char"` ignored a space.

**Cause.** The items were converted to `char(n)`, where PostgreSQL finds no common type.

**Fix.** They are compared as text. It costs nothing.

**Test.** `bugs/regressions/in-list-of-quoted-chars-ignores-their-spaces-beside-a-char-n.sql`.
