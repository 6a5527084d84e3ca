# A check forgets the casts of its column's old type (open)

- **Seen:** By an independent review. Once a numeric `weight` is made an integer, `CHECK (weight / 2 <= 2)` divides integers and admits 5, which PostgreSQL refuses. A varchar's `code < '5'` comes to compare numbers, and `weight <= '9.5'` fails the ALTER with 22P02.
- **Cause:** PostgreSQL prints the check with every implied cast, and reads that for the new type. A stored check here has only the casts that were written.
- **Not done:** No fix has been tried. The ALTER would have to write in just the casts that PostgreSQL implies, for operators, calls and CASE. The binder's own are no guide: it folds those of literals, and adds others, as between integers, which would pin a widened column to its old type.
- **Test:** `wrong/a-check-forgets-the-casts-of-its-columns-old-type.sql`, an expected failure.
