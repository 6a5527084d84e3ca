//! `pg_catalog` and `information_schema`: Ledgerline's catalog, as PostgreSQL 15's relations and functions.
//!
//! Nothing is stored. A [`relation!`] says what its rows stand for and gives a formula for each column, and a scan
//! computes only the columns that it is asked for, a batch at a time. A [`function`] is a formula too. The ordinary
//! planner and executor do the rest, on the coordinator, so a client may ask whatever it likes.
//!
//! Formulas read a [`Snapshot`]. The session adds relations and functions over its own live state, as a [`Module`].
//!
//! The layers, from the top, are `registry`, `information_schema`, `pg_catalog`, `snapshot` and `listing`.
//!
//! Invariant: all that one statement reads here is of one catalog: its snapshot's, with its transaction's own changes.
//! Only its functions also see what the calls to their left have defined.

mod extents;
mod function;
mod information_schema;
mod listing;
mod module;
mod pg_catalog;
mod registry;
mod relation;
mod row_types;
mod snapshot;
mod value;

pub use extents::{Extent, Extents, Measure};
pub use function::{Args, Function, function};
pub use listing::Listing;
pub use module::Module;
pub use pg_catalog::types::spell_type;
pub use registry::Registry;
pub use relation::{Relation, batches};
pub use snapshot::{Asker, Snapshot};
pub use value::{IntoValue, NULL, any_array, array};

/// For [`relation!`].
#[doc(hidden)]
pub mod expansion {
    pub use expr::system::Heading;
    pub use model::{ObjectId, Type};

    /// A column whose name is one of Rust's keywords is declared as `r#type`.
    pub const fn column_name(identifier: &str) -> &str {
        if let [b'r', b'#', ..] = identifier.as_bytes() { identifier.split_at(2).1 } else { identifier }
    }
}
