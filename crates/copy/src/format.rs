//! The formats of a listing of the load folder, and of what its files gave.

use std::collections::BTreeMap;

use expr::{Column, Context, Expr};
use plan::{CopyOptions, FileVersion};

use crate::folder_filter::{FilteredReader, FolderFilter};
use crate::listed::Listed;
use crate::yields::{FileYield, FileYields};

model::formats! {
    struct Listed { 0 => version: FileVersion, 1 => inode: u64, #[advisory(V3)] 2 => real_name: Option<String>, #[since(V4)] 3 => lacked: Vec<String> }
    struct FolderFilter { 0 => readers: Vec<FilteredReader>, 1 => options: Option<CopyOptions>, 2 => context: Context, 3 => columns: Vec<String> }
    struct FilteredReader { 0 => columns: Vec<(Column, String)>, 1 => conditions: Vec<Expr> }
    struct FileYields { 0 => by_name: BTreeMap<u64, FileYield> }
    struct FileYield { 0 => rows: u64, 1 => has_rejected_piece: bool }
}
