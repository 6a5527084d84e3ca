//! One copy's folder: its files, its log and its snapshots.
//!
//! ```text
//! log          a checkpoint of the manifest, then what was prepared and committed since
//! files/       immutable column files, each complete and flushed, under the same names on every copy
//! history/     the undo log: what the horizon has passed, for reading old snapshots
//! backfilling  empty; present while files are missing that the copy has never had
//! incoming/    files being written or fetched; emptied at each start
//! scrub        how far the scrub has come, and when it last finished
//! damaged/     logs that were found damaged, with the files that they may name
//! set-aside/   the files that were newer than the commit of a rollback; only an operator deletes them
//! ```
//!
//! A transaction's effect on a segment is a [`WriteSet`]: files added, rows deleted and files replaced. The manifest is
//! the sum of the committed ones, and remembers when each happened, so it can list a table as of any commit since the
//! horizon. After damage to the log or the loss of a file, the folder opens as an older or less complete copy, which is
//! a case that the protocol has to handle anyway. A log that cannot be read or decoded is not damaged: the folder does
//! not open, and nothing in it changes.

mod abandoning;
mod changes;
mod clones;
mod clustering;
mod committing;
mod compaction;
mod conflicts;
mod contested;
mod disk;
mod fate;
mod fetched_log;
mod file_counts;
mod file_record;
mod files;
mod footprint;
mod footprint_shares;
mod format;
mod hashed_encoding;
mod history;
mod listing;
mod log;
mod log_damage;
mod log_writer;
mod long_records;
mod manifest;
mod mending;
mod moves;
mod past;
mod past_listings;
mod permutation;
mod pressure;
mod quarantine;
mod recovery;
mod remains;
mod retiring;
mod scrub;
mod scrub_state;
mod set_aside;
mod settings;
mod settling;
mod shelf;
mod sort_orders;
mod space;
mod statement;
mod store;
mod transaction;
mod undo;
mod undo_repair;
mod upkeep;
mod write_set;
mod write_set_parts;

pub use compaction::{Goal, is_old};
pub use disk::{Disk, measure_disk};
pub use file_counts::FileCounts;
pub use file_record::{FileId, FileRecord};
pub use files::{Condition, Draft, Files, OtherCopy};
pub use history::{ChangedFile, CommitRange, FileChange, FileEvent, HeldBack};
pub use log::Identity;
pub use log_writer::LogTask;
pub use recovery::{Recovered, predates_first_release, watermark_in};
pub use remains::WantedFile;
pub use scrub_state::last_scrub;
pub use set_aside::SET_ASIDE_FOLDER;
pub use settings::{Medium, Settings};
pub use sort_orders::OrderPage;
pub use statement::{FileBuilder, Statement};
pub use store::Store;
pub use transaction::WorkUpdate;
pub use undo::{Chunk, ChunkId, HistoryUsage, UndoLog};
pub use write_set::WriteSet;
pub use write_set_parts::{Assembly, WriteSetPart};
