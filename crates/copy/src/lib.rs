//! COPY's text, CSV, JSON, binary and Parquet formats, and the files that it loads and writes.
//!
//! One client stream feeds the whole cluster, so the coordinator must do as little as it can for each byte. Its
//! [`Splitter`] only finds where rows end; the pieces go to the segments, whose [`Parser`]s do the real work.
//!
//! Files take the same path, with a segment in the coordinator's place. Each host lists its [`LoadFolder`],
//! [`share_out`] gives every file its readers, and a [`FileSplitter`] or a [`ParquetReader`] reads it. A file
//! may also be an object in a bucket, which the coordinator lists. An [`Exporter`] writes files to either place.

mod bucket;
mod encoding;
mod exact;
mod export;
mod export_parts;
mod fields;
mod folder;
mod folder_filter;
mod folder_threads;
mod folder_values;
mod format;
mod header;
mod iceberg;
mod json_lines;
mod listed;
mod long_rows;
mod marks;
mod names;
mod not_text;
mod parquet;
mod parser;
mod partitions;
mod piece;
mod sharing;
mod source;
mod splitter;
mod table_formats;
mod writer;
mod yields;

pub use self::parquet::{ParquetReader, ParquetScan};
pub use bucket::{is_of_bucket, list_bucket};
pub use export::{Exporter, begin_export, publish_export, remove_drafts};
pub use folder::{LoadFolder, is_of_load_folder, no_load_folder, pattern_for, without_paths};
pub use folder_filter::{FilteredReader, FolderFilter, list_filtered};
pub use folder_threads::FolderThread;
pub use folder_values::check_against_folders;
pub use iceberg::{IcebergFiles, IcebergSnapshot, Lake, is_avro_file};
pub use listed::Listed;
pub use long_rows::{LONG_PIECE_BYTES, divide_long_piece};
pub use parser::Parser;
pub use partitions::no_partition;
pub use piece::{Piece, Rejection, fault_of_row, numbered_from};
pub use sharing::{
    HostFiles, MatchedFiles, Sharing, add_arrivals, divide_into_rounds, files_seen_by_some, share_out, share_out_bucket,
};
pub use splitter::{FileSplitter, PIECE_BYTES, Splitter};
pub use writer::RowWriter;
pub use yields::{FileYield, FileYields};

use model::{SqlError, SqlState};

/// The binary format begins with this, then a word of flags, then the length of an extension.
const SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";
/// In the binary format, the length of a NULL; and in place of a row's number of fields, the end of the data.
const ABSENT: i16 = -1;
/// Programs on Windows begin a file of UTF-8 with it.
const BYTE_ORDER_MARK: &str = "\u{feff}";
/// The control characters that the text format spells as a backslash and a letter.
const CONTROLS: [(u8, u8); 6] = [(8, b'b'), (9, b't'), (10, b'n'), (11, b'v'), (12, b'f'), (13, b'r')];

#[cold]
fn bad_format(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

#[cold]
fn null_in(column: &str, table: &str) -> SqlError {
    let message = format!("null value in column \"{column}\" of relation \"{table}\" violates not-null constraint");
    SqlError::new(SqlState::NOT_NULL_VIOLATION, message).table("", table).column(column)
}

fn first_null(array: &dyn arrow::array::Array) -> Option<usize> {
    array.logical_nulls().filter(|nulls| nulls.null_count() > 0)?.iter().position(|is_valid| !is_valid)
}

fn count_of(wanted: u8, bytes: &[u8]) -> usize {
    memchr::memchr_iter(wanted, bytes).count()
}
