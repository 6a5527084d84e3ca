# One meaning for stored expressions

## The problem

A policy, a check or a function's body is bound again by each reader, and took from that reader whatever had not been pinned: the path, the labels,
the locale or the style. Independent tests found eight leaks of this kind. Nothing below was measured for speed.

## Who binds

`Binder::for_stored_text` now hands on the moment and the locale, as it did the role, the path and the catalog. PL/pgSQL's compiler lost its access to the
session, so it cannot make a binder without them. One struct for all five was not made: `catalog` alone is read in some 80 files, and the leak
came from a second way to make a binder, which is gone.

## What comes back

| Option | Outcome |
| --- | --- |
| Bind it again, and accept whatever binds | The old way. `enum <= enum` binds as `text <= text`. |
| Compare types, labels and collations | Chosen. Lengths and scales may differ, since reading is the same. |
| Refuse every stored expression under another locale | It refuses each table with a serial or a `CHECK (n > 0)`, and every upgraded cluster has another locale than a new one. |
| Store the old locale in the definition | A dump cannot say it. |
| Bind under an unknown locale, and refuse what fails | Chosen. The binder already refuses letters and order for a text whose collation is in doubt. |

## Errors of rows that nobody asked for

1. **No speculation beside hidden rows** would make the subquery of nearly every policy exact, since `current_setting` can fail. So only a failure that
   reads a column counts. In a load any does, since no second run can follow.
2. **That was not enough.** The exact plan could still join on `value::int` before it joined the domain on `key`.
3. **Moving the correlated condition down to its table, under a barrier,** mended the reproduction. Eight of 22 other shapes still failed, such as
   `key = wanted AND value::int = customer`. It would also have paired each row with every outer value of its key.
4. **A semi join with the domain** was chosen. It leaves exactly the rows that PostgreSQL would meet for some outer row, and multiplies none.
   With nothing hidden, only equalities that cannot fail are used. Where a view or a function reads hidden rows all are, though a range may then cost a nested loop.
   That was first done beside any policy too, and [made plain subqueries quadratic](bugs/a-subquery-beside-a-policy-takes-the-square-of-its-rows.md).

## Labels of two moments

One enum can have two lists of labels in one statement, so adding the past's to the plan's context cannot work. A second id for the past's enum would make
old and new values incomparable. So a cast whose labels differ from the statement's becomes a search in a constant list.

## Renaming a schema

Relations still name their schema by text. Ids there would need a new format, and three checks do instead: the rights are unchanged, a new member's
schema has kept its name, and a renamed schema has gained no member. A dropped table already had its schema's id.
