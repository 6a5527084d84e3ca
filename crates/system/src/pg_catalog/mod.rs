//! PostgreSQL's own catalogs.

use model::Type;

use crate::{IntoValue, Module, Snapshot, function, relation};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[relation!(pg_catalog.pg_namespace(2615), |snapshot| for (name, id) in snapshot.catalog.schemas() => {
        oid: Int8 = *id,
        nspname: Text = *name,
    })],
    functions: &[function("pg_get_viewdef", &[Type::Int8], Type::Text, |snapshot, args| {
        let found = snapshot.catalog.get(model::ObjectId(args.int(0) as _));
        Ok(if let Some(model::catalog::Relation::View(view)) = found { Some(&view.sql) } else { None }.into_value())
    })],
};
