//! What the formulas read.

use model::catalog::Catalog;

/// The catalog as one statement sees it, and who is asking.
pub struct Snapshot {
    pub catalog: Catalog,
}
