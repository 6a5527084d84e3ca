//! Measures writing and scanning one segment's share of a freight company's events, on one core.
//!
//!     cargo run --release -p ledgerline-columnar --example file_format [ROWS] [shuffled] [accented | coded]
//!
//! With `shuffled`, a shipment's events are not next to each other. The column of short text is ASCII; with
//! `accented` it is not, and with `coded` it has so few values that it is stored as codes.

mod column_files;
mod events;

use std::time::Instant;

use model::Batch;

/// Some columns of the rows whose values lie within some inclusive ranges.
pub struct Query {
    pub name: &'static str,
    pub ranges: Vec<(usize, i64, i64)>,
    pub output: Vec<usize>,
}

fn main() {
    let rows = std::env::args().nth(1).map_or(12_500_000, |rows| rows.parse().expect("a number of rows"));
    let is_given = |word: &str| std::env::args().any(|argument| argument == word);
    let scanner_name: fn(i64) -> String = if is_given("accented") {
        |number| format!("Zürich-{number}")
    } else if is_given("coded") {
        |number| format!("SC-{}", number % 40)
    } else {
        |number| format!("SC-{number}")
    };
    let batches = events::generate(rows, is_given("shuffled"), scanner_name);
    let mut files = column_files::ColumnFiles::default();
    let rows = batches.iter().map(Batch::rows).sum::<usize>() as f64;
    let (bytes, milliseconds, kilobytes) = best_of(2, |each_batch| files.write(&batches, each_batch));
    println!("{:.2} bytes a row", bytes as f64 / rows);
    println!("  {:<34}{milliseconds:>10.3} ms {kilobytes:>6} KB {:>9.1} M rows/s", "write", rows / milliseconds / 1e3);
    for query in events::queries(&batches) {
        let (found, milliseconds, kilobytes) = best_of(7, |each_batch| files.scan(&query, each_batch));
        println!("  {:<34}{milliseconds:>10.3} ms {kilobytes:>6} KB {found:>9} rows", query.name);
    }
}

/// The result, the least time, and the most that the last run had allocated between batches.
fn best_of<T>(runs: usize, mut work: impl FnMut(&mut dyn FnMut()) -> T) -> (T, f64, i64) {
    use tikv_jemalloc_ctl::thread::{allocatedp, deallocatedp};
    let (allocated, freed) = (allocatedp::read().unwrap(), deallocatedp::read().unwrap());
    // SAFETY: these are the counters of this thread, read on this thread.
    let held = || unsafe { allocated.get().wrapping_sub(freed.get()) as i64 };
    let mut run = || {
        let (start, before, mut peak) = (Instant::now(), held(), 0);
        let result = work(&mut || peak = peak.max(held() - before));
        (result, start.elapsed().as_secs_f64() * 1e3, peak / 1024)
    };
    let best = (0..runs).map(|_| run()).reduce(|best, (result, time, peak)| (result, time.min(best.1), peak));
    best.expect("at least one run")
}
