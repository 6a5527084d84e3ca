//! The sending end of one stream: its credit, and the messages that wait for more. A pure state machine.
//!
//! A message that the credit does not cover waits here, and goes when its grant arrives. So whoever sent it need not wait.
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
    /// Each has asked for room.
    waiting: VecDeque<Message<T>>,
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
        let (waiting, ready, is_being_drained, hung_up, has_begun, has_ended) = Default::default();
        Self { allowance_used: 0, rows: 0, waiting, end: None, ready, is_being_drained, hung_up, has_begun, has_ended }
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
        let used = self.allowance_used.saturating_add_unsigned(message.bytes);
        if self.waiting.is_empty() && used <= allowance as isize {
            self.allowance_used = used;
            return self.release(message, false);
        }
        self.ready.push_back((Notice::Want { bytes: message.bytes }, None));
        self.waiting.push_back(message);
    }

    fn release(&mut self, Message { rows, bytes, is_last, progress, contents }: Message<T>, granted: bool) {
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
            Answer::Refill { bytes } => self.allowance_used = self.allowance_used.saturating_sub_unsigned(bytes),
            Answer::Grant => self.waiting.pop_front().into_iter().for_each(|message| self.release(message, true)),
            Answer::HangUp => {
                self.hung_up = true;
                self.give_up();
            }
        }
    }

    /// Drops whatever has yet to be sent.
    pub fn give_up(&mut self) {
        self.waiting.clear();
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
        assert_eq!(drained(&mut outflow), "a??");
        outflow.answer(Answer::Grant);
        outflow.answer(Answer::Grant);
        push(&mut outflow, 'd', 1);
        assert_eq!(drained(&mut outflow), "bcd");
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
