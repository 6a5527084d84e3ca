//! An evenly spaced sample of the hashes that a redistribution has routed by, in which hot keys stand out.
//!
//! Invariant: it never holds more than [`CAPACITY`] hashes. When it is full, it drops every other one and doubles its stride.

use parking_lot::Mutex;

const CAPACITY: usize = 512;

#[derive(Default)]
pub struct KeySample(Mutex<State>);

#[derive(Default)]
struct State {
    hashes: Vec<u64>,
    /// The number of rows passed over between two that are sampled.
    gap: usize,
    /// The number of rows still to pass over before the next one is sampled.
    skip: usize,
}

impl KeySample {
    pub fn add(&self, hashes: &[u64]) {
        let state = &mut *self.0.lock();
        let mut next = state.skip;
        while let Some(&hash) = hashes.get(next) {
            if state.hashes.len() == CAPACITY {
                state.hashes = state.hashes.iter().copied().step_by(2).collect();
                // The stride stays odd, so that it is not in step with rows that come in pairs or in whole batches.
                state.gap = 2 * state.gap + 2;
            }
            state.hashes.push(hash);
            next += state.gap + 1;
        }
        state.skip = next - hashes.len();
    }

    /// Returns the size of the sample, and the hashes that it has more than once with their counts.
    pub fn summary(&self) -> (u32, Vec<(u64, u32)>) {
        let mut hashes = self.0.lock().hashes.clone();
        hashes.sort_unstable();
        let repeated = hashes.chunk_by(u64::eq).filter(|run| run.len() > 1);
        (hashes.len() as u32, repeated.map(|run| (run[0], run.len() as u32)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_becomes_hot_late_is_seen_with_about_its_share() {
        let sample = KeySample::default();
        let hashes: Vec<u64> = (0..1_000_000).map(|row| if row >= 700_000 { 7 } else { row + 100 }).collect();
        hashes.chunks(8192).for_each(|batch| sample.add(batch));
        let (size, repeated) = sample.summary();
        let [(7, count)] = repeated[..] else { panic!("{repeated:?}") };
        assert!(size as usize <= CAPACITY);
        assert!((0.27..0.33).contains(&(f64::from(count) / f64::from(size))), "{count} of {size}");
    }
}
