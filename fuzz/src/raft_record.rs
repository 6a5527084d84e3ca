//! A record in a coordinator's file. The first byte chooses which.

use coordinator::fuzzing::Record::{self, *};
use coordinator::fuzzing::{is_accepted, sample};

use crate::{select, with_selector};

const RECORDS: &[Record] =
    &[Entry, State, Field("owner"), Field("vote"), Field("purged"), Field("snapshot"), Field("lost")];

pub fn run(input: &[u8]) -> bool {
    let (record, bytes) = select(RECORDS, input);
    is_accepted(*record, bytes, &tempfile::tempdir().unwrap().path().join("file"))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seed = |(selector, record): (usize, &Record)| {
        let bytes = sample(*record, &tempfile::tempdir().unwrap().path().join("file")).unwrap()?;
        Some(with_selector(selector, &bytes))
    };
    RECORDS.iter().enumerate().filter_map(seed).collect()
}
