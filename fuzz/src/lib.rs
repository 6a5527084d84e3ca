//! Feeds arbitrary bytes to each decoder of stored or sent data.
//!
//! A decoder may accept its input or return an error. It must not panic, hang, or allocate whatever a length asks for.
//! Each target repairs checksums first, since a fuzzer cannot guess them and they would hide the decoder behind them.
//! Seeds are made by today's encoders, so they follow every change of format.
//!
//! `scripts/fuzz` runs a target under libFuzzer. `tests/targets.rs` runs all of them briefly without it.

pub mod avro_file;
pub mod call;
pub mod client_message;
pub mod column_file;
pub mod copy_rows;
pub mod link_frame;
pub mod packed_batch;
pub mod parquet_file;
pub mod raft_record;
mod rows;
pub mod segment_log;
pub mod source_change;
pub mod sql_text;

use std::path::Path;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the decoder accepted the input.
    pub run: fn(&[u8]) -> bool,
    /// Inputs that the decoder accepts.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! targets {
    ($($module:ident),*) => {
        &[$(Target { name: stringify!($module), run: $module::run, seeds: $module::seeds }),*]
    };
}

pub const TARGETS: &[Target] = targets!(
    avro_file,
    call,
    client_message,
    column_file,
    copy_rows,
    link_frame,
    packed_batch,
    parquet_file,
    raft_record,
    segment_log,
    source_change,
    sql_text
);

/// Writes a target's seeds to the folder where cargo-fuzz keeps its corpus.
pub fn seed_corpus(name: &str, seeds: Vec<Vec<u8>>) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    std::fs::create_dir_all(&folder).unwrap();
    for (number, seed) in seeds.iter().enumerate() {
        std::fs::write(folder.join(format!("seed-{number}")), seed).unwrap();
    }
}

#[macro_export]
macro_rules! libfuzzer_main {
    ($module:ident) => {
        libfuzzer_sys::fuzz_target!(
            init: {
                // libFuzzer's hook aborts even on a panic that a decoder catches, as Parquet's reader does.
                // One that escapes still aborts.
                drop(std::panic::take_hook());
                $crate::seed_corpus(stringify!($module), $crate::$module::seeds());
            },
            |input: &[u8]| {
                $crate::$module::run(input);
            }
        );
    };
}

/// A seed for a target whose first byte chooses what the rest is decoded as.
fn with_selector(selector: usize, bytes: &[u8]) -> Vec<u8> {
    [&[selector as u8], bytes].concat()
}

/// The choice that the input's first byte makes, and the rest of the input.
fn select<'a, T>(choices: &'a [T], input: &'a [u8]) -> (&'a T, &'a [u8]) {
    let (selector, rest) = input.split_first().unwrap_or((&0, &[]));
    (&choices[usize::from(*selector) % choices.len()], rest)
}
