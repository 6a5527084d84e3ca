//! The one deadline that ends the sessions of a coordinator that cannot work with a leader.
//!
//! A client tries another coordinator only when its connection breaks. So a coordinator keeps proving that it can work, by an
//! *exchange*: an echo of full-size packets with the leader, and then a call over the link. The leader echoes with its standbys.
//! One that has begun no successful exchange for [`DEADLINE`] is *cut off*, whatever the reason, and leaves its clients to the others.
//!
//! The deadline comes sooner once the kernel has lost or delayed packets, which no busy or paused process makes it do.
//! A slow exchange counts too, since the whole cluster may be busy, unless this host's network is *blamed*: it has such
//! trouble, and the leader has singled the host out.
//!
//! Invariant: only an exchange puts the deadline off. No new link, term or small packet does.

use std::time::Duration;

use interconnect::LARGE_PACKET_BYTES;
use model::Term;

/// In checks, of which there is one a second, so that a process that has been paused gives the leader a chance.
/// A failover on a starved cluster takes less. A sound network then has the client served elsewhere within 40 s.
const DEADLINE: u32 = 35;
/// The same network may take 10 s to tell a client, which then spends 10 s more on this address. All of that must fit in 40 s.
const DEADLINE_AMID_TROUBLE: u32 = 15;
/// Slow exchanges will have counted while the leader made up its mind, so blame leaves no more of the deadline than this.
const DEADLINE_ONCE_BLAMED: u32 = 8;
/// A leader looks into its own network after this long, so that the standbys can have another before their deadline.
const LEADERS_DOUBT: u32 = 5;
/// A host that has been singled out clears itself by echoing so much within [`PROMPT`].
const CLEARING_BYTES: usize = 64 << 10;
const PROMPT: Duration = Duration::from_secs(2);

pub(crate) struct Contact {
    checks: u32,
    /// The check at which it is cut off.
    due: u32,
    /// The check at which the last exchange that counted began.
    worked_at: u32,
    linked_in: Option<Term>,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Trusted,
    SingledOut,
    Blamed,
}

/// An exchange that has been begun.
pub(crate) struct Exchange {
    pub bytes: usize,
    began: u32,
}

impl Default for Contact {
    fn default() -> Contact {
        Contact { checks: 0, due: DEADLINE, worked_at: 0, linked_in: None, standing: Standing::Trusted }
    }
}

impl Contact {
    pub fn check(&mut self) {
        self.checks += 1;
    }

    pub fn note_link(&mut self, term: Term) {
        // The last link was lost while the leader had a majority without this coordinator.
        if self.linked_in.replace(term) == Some(term) {
            self.note_singled_out();
        }
    }

    /// The leader finds this host slower than the other coordinators'.
    pub fn note_singled_out(&mut self) {
        if self.standing == Standing::Trusted {
            self.standing = Standing::SingledOut;
        }
    }

    pub fn note_network_trouble(&mut self) {
        self.due = self.due.min(self.worked_at + DEADLINE_AMID_TROUBLE);
        if self.standing == Standing::SingledOut {
            self.standing = Standing::Blamed;
            self.due = self.due.min(self.checks + DEADLINE_ONCE_BLAMED);
        }
    }

    pub fn begin_exchange(&self) -> Exchange {
        let bytes = if self.standing == Standing::Trusted { LARGE_PACKET_BYTES } else { CLEARING_BYTES };
        Exchange { bytes, began: self.checks }
    }

    pub fn note_success(&mut self, exchange: Exchange, took: Duration) {
        if exchange.bytes == CLEARING_BYTES && took <= PROMPT {
            self.standing = Standing::Trusted;
        }
        if self.standing != Standing::Blamed {
            self.worked_at = self.worked_at.max(exchange.began);
            self.due = self.worked_at + DEADLINE;
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.checks >= self.worked_at + LEADERS_DOUBT
    }

    pub fn is_overdue(&self) -> bool {
        self.checks >= self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes exchanges of so many seconds each, and returns the second at which the deadline passes, if it does.
    fn overdue_after(contact: &mut Contact, seconds: u32, mut each_second: impl FnMut(&mut Contact)) -> Option<u32> {
        let mut exchange = contact.begin_exchange();
        (1..200).find(|second| {
            contact.check();
            each_second(contact);
            if second % seconds == 0 {
                let done = std::mem::replace(&mut exchange, contact.begin_exchange());
                contact.note_success(done, Duration::from_secs(seconds.into()));
            }
            contact.is_overdue()
        })
    }

    fn blame(contact: &mut Contact) {
        contact.note_singled_out();
        contact.note_network_trouble();
    }

    #[test]
    fn new_links_and_terms_do_not_put_the_deadline_off() {
        let link_anew = |contact: &mut Contact| contact.note_link(Term(contact.checks.into()));
        assert_eq!(overdue_after(&mut Contact::default(), u32::MAX, link_anew), Some(DEADLINE));
    }

    #[test]
    fn a_network_that_passes_no_exchange_brings_it_forward() {
        let overdue = overdue_after(&mut Contact::default(), u32::MAX, Contact::note_network_trouble);
        assert_eq!(overdue, Some(DEADLINE_AMID_TROUBLE));
    }

    #[test]
    fn over_a_blamed_network_only_a_prompt_exchange_counts() {
        let mut contact = Contact::default();
        assert_eq!(overdue_after(&mut contact, 3, blame), Some(1 + DEADLINE_ONCE_BLAMED));
        contact.note_success(contact.begin_exchange(), PROMPT);
        assert!(!contact.is_overdue());
    }

    #[test]
    fn links_that_keep_breaking_on_a_lossy_network_are_blamed() {
        let relink = |contact: &mut Contact| {
            contact.note_link(Term(1));
            contact.note_network_trouble();
        };
        assert_eq!(overdue_after(&mut Contact::default(), 3, relink), Some(2 + DEADLINE_ONCE_BLAMED));
    }

    #[test]
    fn a_starved_standby_is_not_cut_off() {
        assert_eq!(overdue_after(&mut Contact::default(), 10, Contact::note_singled_out), None);
    }

    #[test]
    fn nor_is_one_whose_network_is_as_slow_as_the_others() {
        assert_eq!(overdue_after(&mut Contact::default(), 7, Contact::note_network_trouble), None);
    }

    #[test]
    fn nor_is_one_whose_partition_heals_in_time() {
        let mut contact = Contact::default();
        contact.note_link(Term(1));
        for _ in 0..DEADLINE_AMID_TROUBLE - 3 {
            contact.check();
            contact.note_network_trouble();
        }
        contact.note_link(Term(1));
        assert_eq!(overdue_after(&mut contact, 1, Contact::note_network_trouble), None);
    }
}
