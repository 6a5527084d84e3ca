//! The sending end of one stream: its credit, and the messages that wait for more. A pure state machine.
//!
//! A message that the credit does not cover waits here, so whoever sent it need not. The first asks for room. Those behind it
//! use the credit that has been refilled by the time that it is granted, or a receiver that is behind would get two more frames for each.
//!
//! Invariants:
//! - Messages leave in the order in which they were pushed, and wants are granted in that order too.
//! - The end of the stream comes after every message, however long those wait.

use std::collections::VecDeque;

use crate::inbox::{Answer, Notice};

pub struct Message<T> {
    pub rows: u64,
    pub bytes: usize,
    pub is_last: bool,
    /// See [`Notice::Rows`].
    pub progress: u64,
    pub contents: T,
}

pub struct Outflow<T> {
    /// The bytes sent without a grant, less those that were refilled. A receiver lends by refilling more than was sent.
    allowance_used: isize,
    rows: u64,
    has_been_lent: bool,
    /// As of the latest message.
    allowance: usize,
    waiting: VecDeque<Message<T>>,
    /// So many of the first of those have asked for room.
    asked: usize,
    /// The end, while it waits behind those.
    end: Option<(Notice, Option<T>)>,
    /// What the driver must now send, in order.
    ready: VecDeque<(Notice, Option<T>)>,
    /// Whether some thread is sending those. Only one may, or they could pass each other.
    is_being_drained: bool,
    hung_up: bool,
    /// Whether the receiver has heard from this sender, and so has a way to answer.
    has_begun: bool,
    has_ended: bool,
}

impl<T> Default for Outflow<T> {
    fn default() -> Self {
        Self {
            allowance_used: 0,
            rows: 0,
            has_been_lent: false,
            allowance: 0,
            waiting: VecDeque::new(),
            asked: 0,
            end: None,
            ready: VecDeque::new(),
            is_being_drained: false,
            hung_up: false,
            has_begun: false,
            has_ended: false,
        }
    }
}

impl<T> Outflow<T> {
    /// Rows for a receiver that has hung up are dropped.
    pub fn push(&mut self, message: Message<T>, allowance: usize) {
        if self.hung_up {
            return;
        }
        self.rows += message.rows;
        (self.has_begun, self.has_ended) = (true, message.is_last);
        self.allowance = allowance;
        self.waiting.push_back(message);
        self.send_or_ask();
    }

    fn send_or_ask(&mut self) {
        while let Some(&Message { bytes, .. }) = self.waiting.get(self.asked) {
            let used = self.allowance_used.saturating_add_unsigned(bytes);
            let can_never_fit = bytes > self.allowance && !self.has_been_lent;
            if self.asked == 0 && used <= self.allowance as isize {
                self.allowance_used = used;
                self.release_first(false);
            } else if self.asked == 0 || can_never_fit {
                self.asked += 1;
                self.ready.push_back((Notice::Want { bytes }, None));
            } else {
                break;
            }
        }
    }

    fn release_first(&mut self, granted: bool) {
        let Message { rows, bytes, is_last, progress, contents } = self.waiting.pop_front().expect("a message waits");
        let total = is_last.then_some(self.rows);
        self.ready.push_back((Notice::Rows { rows, bytes, granted, total, refill: 0, progress }, Some(contents)));
        self.ready.extend(self.end.take_if(|_| self.waiting.is_empty()));
    }

    pub fn notify(&mut self, notice: Notice, contents: T) {
        self.ready.push_back((notice, Some(contents)));
    }

    /// Tells the receiver how many rows it should have, unless it knows or does not care.
    pub fn end(&mut self, notice: fn(u64) -> Notice, contents: T) {
        self.has_begun = true;
        if !std::mem::replace(&mut self.has_ended, true) && !self.hung_up {
            self.end = Some((notice(self.rows), Some(contents)));
            self.ready.extend(self.end.take_if(|_| self.waiting.is_empty()));
        }
    }

    pub fn answer(&mut self, answer: Answer) {
        match answer {
            Answer::Refill { bytes } => {
                self.allowance_used = self.allowance_used.saturating_sub_unsigned(bytes);
                self.has_been_lent |= self.allowance_used < 0;
            }
            Answer::Grant if self.asked == 0 => {}
            Answer::Grant => {
                self.asked -= 1;
                self.release_first(true);
                self.send_or_ask();
            }
            Answer::HangUp => {
                self.hung_up = true;
                self.give_up();
            }
        }
    }

    /// Drops whatever has yet to be sent.
    pub fn give_up(&mut self) {
        self.waiting.clear();
        self.asked = 0;
        self.ready.clear();
        self.end = None;
    }

    /// Returns whether the caller must now call [`Self::next_ready`] until it gives nothing.
    pub fn begin_draining(&mut self) -> bool {
        !self.ready.is_empty() && !std::mem::replace(&mut self.is_being_drained, true)
    }

    pub fn next_ready(&mut self) -> Option<(Notice, Option<T>)> {
        self.is_being_drained = !self.ready.is_empty();
        self.ready.pop_front()
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_hung_up(&self) -> bool {
        self.hung_up
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(outflow: &mut Outflow<char>, contents: char, bytes: usize) {
        outflow.push(Message { rows: 1, bytes, is_last: false, progress: 0, contents }, 100);
    }

    /// Each message as its contents, and each want as `?`.
    fn drained(outflow: &mut Outflow<char>) -> String {
        std::iter::from_fn(|| outflow.next_ready()).map(|(_, contents)| contents.unwrap_or('?')).collect()
    }

    #[test]
    fn a_message_that_fits_the_credit_does_not_pass_one_that_waits() {
        let mut outflow = Outflow::default();
        push(&mut outflow, 'a', 60);
        push(&mut outflow, 'b', 60);
        push(&mut outflow, 'c', 1);
        assert_eq!(drained(&mut outflow), "a?");
        outflow.answer(Answer::Grant);
        push(&mut outflow, 'd', 1);
        assert_eq!(drained(&mut outflow), "bcd");
    }

    #[test]
    fn messages_that_only_a_grant_can_let_go_all_ask_at_once() {
        let mut outflow = Outflow::default();
        "abc".chars().for_each(|contents| push(&mut outflow, contents, 150));
        assert_eq!(drained(&mut outflow), "???");
    }

    #[test]
    fn a_refill_of_more_than_was_sent_is_a_loan() {
        let mut outflow = Outflow::default();
        outflow.answer(Answer::Refill { bytes: 200 });
        "abc".chars().for_each(|contents| push(&mut outflow, contents, 150));
        assert_eq!(drained(&mut outflow), "ab?");
    }

    #[test]
    fn the_end_waits_behind_rows_that_have_no_room_yet() {
        let mut outflow = Outflow::default();
        push(&mut outflow, 'a', 60);
        push(&mut outflow, 'b', 60);
        outflow.end(|rows| Notice::End { rows }, '.');
        assert_eq!(drained(&mut outflow), "a?");
        outflow.answer(Answer::Grant);
        assert_eq!(outflow.next_ready().unwrap().1, Some('b'));
        assert_eq!(outflow.next_ready(), Some((Notice::End { rows: 2 }, Some('.'))));
    }
}
