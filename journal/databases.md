# Databases

## The problem

Teams that share a cluster want a database each, with roles in common. Everything was built for one catalog: commits, snapshots, history, the archive and locks. A cluster's stored catalog must stay valid as it is.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A catalog for each database | Roles would need a catalog of their own, and a commit would change several. The archive, history and each background task would loop over them. |
| A database in every qualified name | Each of the many places that make a name would have to know its database. A lookup by id, as `nextval(oid)` makes, would still cross. |
| A prefix on the names of schemas | It shows in messages and definitions, and each system view would have to filter and strip it. |
| **One catalog, of which a session gets a view** | |

An object's `Access` names its database, and says nothing for the first, so old catalogs need no change. `Catalog::within` is a cheap clone with a scope, under which every lookup and listing leaves the others out.
So the binder and the system views are confined without knowing it, and storage, the archive and a second site carry databases without knowing it either.

## What follows

- CREATE and DROP DATABASE are ordinary changes to the catalog, and can be rolled back. There are no files to copy, and so no templates.
- `createdb` and `pg_dumpall` try `postgres` and then `template1`. The second is an empty scope that takes sessions, so they work without a database that nobody asked for.
- The limits on the catalog's size, named snapshots and advisory locks are the cluster's, and not each database's.
