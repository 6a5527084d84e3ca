//! Counts the time for which this process has listened for an answer.
//!
//! A starved process is held up for seconds at a time, and meanwhile neither sends its question nor reads the answer. That
//! silence is its own. So it waits in short sleeps, and one that ends far too late counts for little.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// The most that one sleep counts for.
const MAX_LOOK: Duration = Duration::from_millis(100);
/// A wait ends after this long however little of it counted, since `status` gives a starved leader a minute for all its steps.
const MAX_WAIT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub struct Listening {
    pub began: Instant,
    /// The time since then that does not count.
    held_up_for: Duration,
    looked_at: Instant,
}

impl Listening {
    pub fn begin() -> Listening {
        let began = Instant::now();
        Listening { began, held_up_for: Duration::ZERO, looked_at: began }
    }

    pub async fn listen(&mut self) {
        sleep(LOOK_EVERY).await;
        self.note_look(Instant::now());
    }

    fn note_look(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.looked_at, now);
        self.held_up_for += gap.saturating_sub(MAX_LOOK);
    }

    pub fn was_held_up(&self) -> bool {
        !self.held_up_for.is_zero()
    }

    /// When the last look would have been, had this process not been held up.
    pub fn until(&self) -> Instant {
        self.looked_at - self.held_up_for
    }

    pub fn has_lasted(&self, timeout: Duration) -> bool {
        self.until() - self.began >= timeout || self.looked_at - self.began >= MAX_WAIT
    }
}

/// Listens for an answer for `timeout`. The question may have a time limit of its own, so it is put again if it fails
/// while this process is held up, but only to make up for the time that was lost.
pub async fn await_answer<T, F: Future<Output = Option<T>>>(mut timeout: Duration, ask: impl Fn() -> F) -> Option<T> {
    let mut listening = Listening::begin();
    while !listening.has_lasted(timeout) {
        let held_up_before = listening.held_up_for;
        let mut question = pin!(ask());
        let answer = loop {
            tokio::select! {
                biased;
                answer = &mut question => break answer,
                () = listening.listen() => if listening.has_lasted(timeout) { return None },
            }
        };
        listening.note_look(Instant::now());
        if answer.is_some() || listening.held_up_for == held_up_before {
            return answer;
        }
        timeout = timeout.min(listening.began.elapsed());
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a wait of 1.2 s lasts, if the sleeps take so many milliseconds each, and the last repeats.
    fn wait_with(sleeps: &[u64]) -> u128 {
        let mut listening = Listening::begin();
        let mut now = listening.began;
        let mut sleeps = sleeps.iter().chain(sleeps.last().into_iter().cycle());
        while !listening.has_lasted(Duration::from_millis(1200)) {
            now += Duration::from_millis(*sleeps.next().unwrap());
            listening.note_look(now);
        }
        (now - listening.began).as_millis()
    }

    #[test]
    fn only_a_process_that_is_held_up_waits_longer_and_not_for_ever() {
        assert_eq!(wait_with(&[5]), 1200);
        assert_eq!(wait_with(&[100]), 1200);
        assert_eq!(wait_with(&[7000, 5]), 8100);
        assert_eq!(wait_with(&[4000]), 20_000);
    }

    #[tokio::test]
    async fn a_question_that_fails_while_this_process_is_held_up_is_put_again() {
        let questions = std::cell::Cell::new(0);
        let ask = || async {
            if questions.replace(questions.get() + 1) > 0 {
                return Some(());
            }
            std::thread::sleep(Duration::from_secs(2));
            None
        };
        assert_eq!(await_answer(Duration::from_secs(1), ask).await, Some(()));
        assert_eq!(await_answer(Duration::from_millis(10), std::future::pending::<Option<()>>).await, None);
    }

    #[tokio::test]
    async fn a_short_hold_up_does_not_double_the_wait_for_a_silent_peer() {
        let (began, questions) = (Instant::now(), std::cell::Cell::new(0));
        let ask = || async {
            if questions.replace(questions.get() + 1) == 0 {
                std::thread::sleep(2 * MAX_LOOK);
                return None;
            }
            await_answer(began.elapsed() + Duration::from_secs(1), std::future::pending::<Option<()>>).await;
            Some(())
        };
        assert_eq!(await_answer(MAX_WAIT, ask).await, None);
    }
}
