//! What surrounds an operator while it runs: a thread to run on, a meter, and the resources of its site.

pub mod hot_keys;
pub mod key_sample;
pub mod meter;
pub mod scheduler;
pub mod site;

/// Fewer rows than this are not worth waking a thread for.
const ROWS_FOR_A_WORKER: f64 = 32_768.0;

pub fn workers_for(rows: f64, width: usize) -> usize {
    ((rows / ROWS_FOR_A_WORKER) as usize).clamp(1, width)
}
