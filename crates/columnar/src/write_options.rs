//! What a statement asks of the files that it writes.

use model::ColumnNumber;

use crate::encoding::Encodings;

/// How a file is to be written.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    pub encodings: Encodings,
    /// The columns that have an index in the catalog, and so always get a key index.
    pub indexed: Vec<ColumnNumber>,
    /// Whether the rows may be stored in [another order](crate::time_order) than they are given in.
    pub may_reorder: bool,
}
