# A table that leaves loses its backlog if its namesake in another schema is at fault

- **Found by** an independent test.
- **How it shows.** A CHECK on `public.t` stopped a subscription, and `x.t` then left the publication. Its earlier insert never arrived. That of a table with another name did.
- **Cause.** `former_tables` compares the failure's table by its name without the schema.
- **Still open**. The reproduction of this name is an expected failure.
