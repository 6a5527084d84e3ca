//! Finds out when a standby's network holds up its calls to the leader, though some get through.
//!
//! Every statement needs such calls, and so does a client that is forwarded. So that standby is *cut off*: it leaves all its
//! clients to the others. The evidence outlives a link, and a call that gets through takes back only its own share of it.
//!
//! Invariant: a check counts only if the kernel has lately lost or delayed packets, which no busy or paused process makes it do.
//! And a standby is cut off only after a leader that kept its term has singled it out, so not when the whole network is slow.

use model::Term;

/// A sound link is renewed ten times between two checks.
const MIN_RENEWALS: u32 = 4;
/// While a reply is being sent again, only the leader's kernel knows of the loss. That can last until it gives the connection up.
const CHECKS_THAT_TROUBLE_EXPLAINS: u32 = 10;
/// A standby is cut off when its bad checks outnumber the good ones by this many.
const CUT_OFF_SCORE: u32 = 20;
/// It takes clients again at this score. Nor does the score pass this until the standby has been singled out, so a partition
/// that heals ends no session.
const DOUBTFUL_SCORE: u32 = 15;

/// One standby's record of its calls to the leader of one term.
#[derive(Default)]
pub(crate) struct Contact {
    term: Option<Term>,
    renewals_since_check: u32,
    /// For how many more checks the last trouble of the network explains a wait.
    checks_explained: u32,
    score: u32,
    is_singled_out: bool,
    is_cut_off: bool,
}

impl Contact {
    pub fn note_link(&mut self, term: Term) {
        if self.term == Some(term) {
            // The last link was lost while the leader had a majority without this standby.
            self.is_singled_out = true;
        } else {
            *self = Contact { term: Some(term), ..Contact::default() };
        }
    }

    /// `is_singled_out` says that the leader finds this host slower than the others.
    pub fn note_renewal(&mut self, is_singled_out: bool) {
        self.renewals_since_check = self.renewals_since_check.saturating_add(1);
        self.is_singled_out |= is_singled_out;
    }

    /// Called once a second.
    pub fn check(&mut self, has_network_trouble: bool) {
        let is_held_up = std::mem::take(&mut self.renewals_since_check) < MIN_RENEWALS;
        self.checks_explained =
            if has_network_trouble { CHECKS_THAT_TROUBLE_EXPLAINS } else { self.checks_explained.saturating_sub(1) };
        if is_held_up && self.checks_explained > 0 {
            let limit = if self.is_singled_out { CUT_OFF_SCORE } else { DOUBTFUL_SCORE };
            self.score = limit.min(self.score + 1);
        } else {
            self.score = self.score.saturating_sub(1);
            self.is_singled_out &= self.score > 0;
        }
        self.is_cut_off = self.score == CUT_OFF_SCORE || self.is_cut_off && self.score > DOUBTFUL_SCORE;
    }

    /// Whether its network has long held up its calls, whoever is at fault.
    pub fn is_doubtful(&self) -> bool {
        self.score >= DOUBTFUL_SCORE
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn linked() -> Contact {
        let mut contact = Contact::default();
        contact.note_link(Term(1));
        contact
    }

    fn pass(contact: &mut Contact, seconds: u32, renewals: u32, has_network_trouble: bool) {
        for _ in 0..seconds {
            (0..renewals).for_each(|_| contact.note_renewal(false));
            contact.check(has_network_trouble);
        }
    }

    #[test]
    fn new_links_and_lucky_seconds_do_not_hide_a_lossy_network() {
        let mut contact = linked();
        for _ in 0..6 {
            contact.note_link(Term(1));
            pass(&mut contact, 1, 10, false);
            pass(&mut contact, 5, 1, true);
        }
        assert!(contact.is_cut_off());
        pass(&mut contact, 5, 10, false);
        assert!(!contact.is_cut_off());
    }

    #[test]
    fn waits_for_lost_replies_count_though_this_kernel_sees_few_losses() {
        let mut contact = linked();
        contact.note_link(Term(1));
        for _ in 0..4 {
            pass(&mut contact, 1, 1, true);
            pass(&mut contact, 4, 0, false);
        }
        assert!(contact.is_cut_off());
    }

    #[test]
    fn a_starved_standby_is_not_cut_off() {
        let mut contact = linked();
        contact.check(true);
        for _ in 0..100 {
            contact.note_renewal(true);
            contact.check(false);
            assert!(!contact.is_cut_off());
        }
    }

    #[test]
    fn nor_is_one_whose_network_is_as_slow_as_the_others() {
        let mut contact = linked();
        pass(&mut contact, 100, 1, true);
        assert!(!contact.is_cut_off());
    }

    #[test]
    fn nor_is_one_whose_partition_heals() {
        let mut contact = linked();
        pass(&mut contact, 35, 0, true);
        contact.note_link(Term(1));
        pass(&mut contact, 2, 1, true);
        assert!(!contact.is_cut_off());
    }
}
