# An endless recursion that is read twice ignores its limits

**How it showed.** Two readers took a few rows each of an endless WITH RECURSIVE, and the query never ended. Nor did it with one reader and MATERIALIZED.

**Cause.** A shared WITH query is stored whole before anything reads it.

**Fix.** The recursion [ends itself](../recursion-limits.md) once each reader has its rows.

**Test.** `queries/endless-recursion-read-twice-ignores-its-limits.py`, `scripts/endless_recursion.sql`.
