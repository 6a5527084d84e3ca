//! A stretch of whole rows on its way to a parser, and a row that could not be read.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Int64Array, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::Int64Type;
use model::dictionary::TextDictionary;
use model::{Batch, Result, Retry, SqlError, Value};

#[derive(Clone, Copy)]
pub struct Piece<'a> {
    /// None if it comes from the client.
    pub file: Option<&'a str>,
    pub first_line: i64,
    pub bytes: &'a [u8],
}

fn column_of(bytes: Vec<u8>) -> ArrayRef {
    Arc::new(BinaryArray::new(OffsetBuffer::from_lengths([bytes.len()]), bytes.into(), None))
}

impl<'a> Piece<'a> {
    /// Pieces travel as rows of a batch, so that an ordinary motion can distribute them.
    pub(crate) fn pack(file: Option<&str>, first_line: i64, bytes: Vec<u8>) -> Batch {
        let line = Int64Array::from(vec![first_line]);
        let file = StringArray::from(vec![file]);
        Batch::new(vec![Arc::new(line), column_of(bytes), Arc::new(file)], 1)
    }

    /// A batch of one piece, with other bytes in the place of its own.
    pub fn with_bytes(batch: &Batch, bytes: Vec<u8>) -> Batch {
        assert_eq!(batch.rows(), 1, "the batch is of one piece");
        let mut columns = batch.columns().to_vec();
        columns[1] = column_of(bytes);
        Batch::new(columns, 1)
    }

    /// The number of the first row of a piece whose splitter [numbers rows](crate::Splitter::numbering_rows).
    pub fn first_row(batch: &Batch, row: usize) -> i64 {
        batch.column(3).as_primitive::<Int64Type>().value(row)
    }

    /// Adds to the piece of a file whether its rows lack the columns that the file's folders name.
    pub(crate) fn of_file(piece: &Batch, uses_folders: bool) -> Batch {
        let mut columns = piece.columns().to_vec();
        columns.push(Arc::new(BooleanArray::from(vec![uses_folders])));
        Batch::new(columns, 1)
    }

    pub fn uses_folders(batch: &Batch, row: usize) -> bool {
        batch.columns().get(3).is_some_and(|column| Value::from_array(column, row) == Value::Bool(true))
    }

    pub fn unpack(batch: &'a Batch, row: usize) -> Self {
        let files = batch.column(2);
        let file = || match TextDictionary::of(files) {
            Some(files) => files.values().as_string::<i32>().value(files.keys().value(row) as usize),
            None => files.as_string::<i32>().value(row),
        };
        Self {
            file: files.is_valid(row).then(file),
            first_line: batch.column(0).as_primitive::<Int64Type>().value(row),
            bytes: batch.column(1).as_binary::<i32>().value(row),
        }
    }
}

/// Adds a column that counts up from `first`.
pub fn numbered_from(first: i64, rows: &Batch) -> Batch {
    let mut columns = rows.columns().to_vec();
    columns.push(Arc::new(Int64Array::from_iter_values(first..first + rows.rows() as i64)));
    Batch::new(columns, rows.rows())
}

pub struct Rejection<'a> {
    pub file: Option<&'a str>,
    /// In a Parquet file, the row's number.
    pub line: i64,
    /// None if the row as a whole is at fault.
    pub column: Option<&'a str>,
    /// The row's bytes as they appeared in the input. It is `None` for Parquet, which stores no rows as such.
    pub raw: Option<&'a [u8]>,
    /// How much it counts against the limit: one, or each of its lines if nothing shows that they are one row.
    pub rows: u64,
    pub error: SqlError,
}

/// Returns an error that a row's own data has caused, and so may reject it. Fails with any other, such as a want of memory.
pub fn fault_of_row(error: SqlError) -> Result<SqlError> {
    // The last two classes are for values that are beyond a type's limits, or in a spelling that it does not take.
    let is_of_value = matches!(&error.state.as_str()[..2], "22" | "54" | "0A");
    if is_of_value && error.retry == Retry::Never { Ok(error) } else { Err(error) }
}

/// The start of an error's context: PostgreSQL's, with the file's name if there is one.
pub(crate) fn place(table: Option<&str>, file: Option<&str>) -> String {
    let table = table.map(|table| format!(" {table}")).unwrap_or_default();
    let file = file.map(|file| format!(", file \"{file}\"")).unwrap_or_default();
    format!("COPY{table}{file}")
}
