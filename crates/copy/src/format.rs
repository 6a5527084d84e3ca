//! The formats of a listing of the load folder.

use plan::FileVersion;

use crate::listed::Listed;

model::formats! {
    struct Listed { 0 => version: FileVersion, 1 => inode: u64, #[advisory(V3)] 2 => real_name: Option<String> }
}
