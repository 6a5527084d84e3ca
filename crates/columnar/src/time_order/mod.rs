//! Brings the rows of a load nearer to the order of their time, which is the table's first date or timestamp column.
//!
//! Most scans ask for a range of time. Rows arrive only roughly in that order: some are late, and the workers of a
//! load drift apart. Two steps repair that, in memory and without writing anything twice:
//!
//! - [`window`] sorts some megabytes of rows at a time, which narrows the blocks' zones.
//! - [`blocks`] sorts a file's blocks by their zones, which makes a range of time one stretch of each column.
//!
//! Where those cannot be enough, [`overlap`] tells the statement to sort its rows first.
//! None of this is done if the rows are in the order of another column, which it would spoil.

mod blocks;
mod overlap;
mod window;

use model::{ColumnNumber, Type};

pub(crate) use blocks::{BlockOrder, ColumnPart};
pub use overlap::TimeOverlap;
pub(crate) use window::{SortedRows, TimeSorter};

/// The position of the column that holds the rows' time.
fn time_column(columns: &[(ColumnNumber, Type)]) -> Option<usize> {
    columns.iter().position(|(_, ty)| matches!(ty, Type::Date | Type::Timestamp | Type::TimestampTz))
}
