//! How many rows each file of a load gave. No one segment knows, since a file's pieces are parsed by them all.

use std::collections::BTreeMap;

/// Files go by hashes of their names, so that the reports of a large cluster stay small.
#[derive(Clone, Debug, Default)]
pub struct FileYields {
    pub(crate) by_name: BTreeMap<u64, FileYield>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FileYield {
    pub rows: u64,
    /// Whether every row of some piece was rejected.
    pub has_rejected_piece: bool,
}

impl FileYields {
    pub fn add(&mut self, file: &str, piece: FileYield) {
        self.by_name.entry(hash_of(file)).or_default().add(piece);
    }

    pub fn merge(&mut self, other: &FileYields) {
        other.by_name.iter().for_each(|(name, part)| self.by_name.entry(*name).or_default().add(*part));
    }

    pub fn of(&self, file: &str) -> FileYield {
        self.by_name.get(&hash_of(file)).copied().unwrap_or_default()
    }
}

impl FileYield {
    fn add(&mut self, other: FileYield) {
        self.rows += other.rows;
        self.has_rejected_piece |= other.has_rejected_piece;
    }
}

fn hash_of(file: &str) -> u64 {
    model::xxh3::hash(file.as_bytes(), 0)
}
