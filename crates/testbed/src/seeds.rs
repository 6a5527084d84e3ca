//! Runs a simulation once for each of many seeds.
//!
//! | Variable | Says |
//! |---|---|
//! | `LEDGERLINE_SEEDS` | how many seeds |
//! | `LEDGERLINE_FIRST_SEED` | the first, if not 0 |
//! | `LEDGERLINE_THREADS` | how many run at once, if not 4 |

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

/// Gives each seed's outcome to `add`, and returns the number of seeds. A seed fails by panicking. The others still run,
/// and this then panics with the list of those that failed.
pub fn run_seeds<T>(usual_count: u64, simulate: impl Fn(u64) -> T + Sync, add: impl FnMut(T) + Send) -> u64 {
    let number = |name, default| std::env::var(name).map_or(default, |number| number.parse().unwrap());
    let first = number("LEDGERLINE_FIRST_SEED", 0);
    let count = number("LEDGERLINE_SEEDS", usual_count);
    let next = AtomicU64::new(first);
    let add = Mutex::new(add);
    let failed = Mutex::new(Vec::new());
    let run_some = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < first + count
        {
            match violation_of(|| simulate(seed)) {
                Ok(outcome) => add.lock().unwrap()(outcome),
                Err(violation) => {
                    println!("seed {seed}: {violation}");
                    failed.lock().unwrap().push(seed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..number("LEDGERLINE_THREADS", 4)).for_each(|_| drop(scope.spawn(run_some))));
    let failed = failed.into_inner().unwrap();
    assert!(failed.is_empty(), "of {count} seeds, these failed: {failed:?}");
    count
}

/// Panics unless one of the first `most` seeds fails with this symptom.
#[track_caller]
pub fn assert_some_seed_fails<T>(most: u64, symptom: &str, simulate: impl Fn(u64) -> T) {
    let fails = |seed: &u64| violation_of(|| simulate(*seed)).is_err_and(|violation| violation.contains(symptom));
    let Some(seed) = (0..most).find(fails) else { panic!("none of {most} seeds failed with \"{symptom}\"") };
    println!("first caught in seed {seed}: {symptom}");
}

fn violation_of<T>(simulate: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(simulate)).map_err(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        text.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default()
    })
}
