//! The immutable column file, its statistics and its scan.
//!
//! A file is cut into *blocks* of at most one batch of rows. Each column of each block is encoded and checksummed
//! by itself, and has a *zone*: its least and greatest value, and how many are NULL.
//!
//! ```text
//!  chunks, each of one column                                                      sketch       footer
//! ┌─────────────────┬─────────────────┬─────────────────────────────┬──────────┬────────────┬───────────────────────┐
//! │ b: blocks 0-299 │ a: blocks 0-511 │ b: blocks 300-511, pages    │ c: 0-511 │ statistics │ zones, extents, ...   │
//! └─────────────────┴─────────────────┴─────────────────────────────┴──────────┴────────────┴───────────────────────┘
//! ```
//!
//! A column lies in a few long [`chunks`], with its large dictionaries and its vocabulary. Between the chunks lie the
//! pages of each [`key_index`]. A reader goes by the footer's extents alone, and assumes no order among them.
//!
//! Invariant: no byte is used before it is checked. The [`FileSummary`] in the log holds the checksum of the [`footer`],
//! or of each column's part of it, and those hold the checksums of the blocks and pages.
//! `journal/file-format.md` says why this is not Parquet.
//!
//! The modules are layers: `scan` and `writer` use `file`, `footer` and `footer_cache`, those use `encoding`, and that uses `zone`.

#[cfg(target_endian = "big")]
compile_error!("column files are little-endian, and their bitmaps are used in place");

mod block_maker;
mod bloom;
mod borrowing;
mod chunks;
mod deleted;
mod encoding;
mod file;
mod fingerprints;
mod footer;
mod footer_cache;
mod format;
#[doc(hidden)]
pub mod fuzzing;
mod generations;
mod grouped_list;
mod key_filter;
mod key_index;
mod mask;
mod packed_blocks;
mod patch;
mod retention;
mod scan;
mod scramble;
mod sketch;
mod sound_blocks;
mod strings;
mod summaries;
mod time_order;
mod waiting;
mod write_options;
mod writer;
mod zone;

pub use block_maker::{BlockMaker, PreparedBlock, RawBlock};
pub use deleted::{Deleted, RowSet, SettledDeletes};
pub use encoding::Encodings;
pub use file::{BlockChecksum, FileBytes, FileSummary, VisibleFile};
pub use footer_cache::forget_footers_of_removed_files;
pub use grouped_list::{GROUP_LENGTH, Group, GroupedList};
pub use key_filter::{FilterTrial, KeptMembers, KeyFilter, KeyFilterBuilder, LargeFilterBuilder, composite_key};
pub use patch::{Changes, PatchPlan, Patcher};
pub use scan::{
    KeyRanges, RoundEnd, Scan, ScanCursor, ScanRequest, ScanRound, Sharing, TopN, Total, digest_of,
    forget_useless_key_directories, listings_differ, live_rows, live_rows_as_written, whole_scan,
};
pub use sketch::Sketch;
pub use summaries::{FileGroup, FileList, ZoneUnions};
pub use time_order::TimeOverlap;
pub use write_options::WriteOptions;
pub use writer::{FILE_ROWS, FileWriter, MAX_FILE_BYTES};
