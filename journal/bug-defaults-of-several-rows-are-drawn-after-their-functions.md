# The defaults of several rows are drawn after their functions

**How it shows:** The PL/pgSQL calls in several rows of VALUES all see the same `currval`.

**Cause:** The defaults are computed above the VALUES, when the statement runs.

**Open.** Only a single row has its defaults drawn in turn with its calls.
