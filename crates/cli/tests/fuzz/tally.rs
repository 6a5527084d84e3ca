//! What a run has done, so that one which compares little or reaches little cannot pass for a clean one.

use std::collections::BTreeMap;
use std::fmt;

use model::{Rule, RuleSet};

pub const UNNEEDED_OVERFLOW: &str = "tolerated: only Ledgerline computed rows in FROM that overflow on both";
pub const OVER_38_DIGITS: &str = "tolerated: PostgreSQL computed a numeric of over 38 digits";

#[derive(Default)]
pub struct Tally {
    counts: BTreeMap<String, usize>,
    pub findings: Vec<String>,
}

impl Tally {
    pub fn of_finding(finding: String) -> Tally {
        Tally { findings: vec![finding], ..Tally::default() }
    }

    pub fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }

    /// `None` if the statement failed when it was run again, which it may in another order of evaluation.
    pub fn count_rules(&mut self, fired: Option<RuleSet>) {
        self.count(if fired.is_some() { "sampled statements" } else { "samples that failed" });
        for rule in fired.unwrap_or_default().iter() {
            self.count(&fired_in_a_sample(rule));
        }
    }

    pub fn unreached_rules(&self) -> RuleSet {
        Rule::ALL.iter().copied().filter(|rule| !self.counts.contains_key(&fired_in_a_sample(*rule))).collect()
    }

    /// One line, whose numbers can be added up over the shards of a long run.
    pub fn summary(&self) -> String {
        let groups = [
            ("agreed", "agreed"),
            ("of_which_errors", "agreed: both failed"),
            ("order_dependent", "depends"),
            ("tolerated", "tolerated"),
            ("of_which_unneeded_overflows", UNNEEDED_OVERFLOW),
            ("of_which_over_38_digits", OVER_38_DIGITS),
            ("refused", "refused"),
            ("skipped", "skipped"),
        ];
        let counts = groups.map(|(name, prefix)| format!("{name}={}", self.total(prefix))).join(" ");
        format!("{counts} differed={} unreached_rules={}", self.findings.len(), self.unreached_rules().iter().count())
    }

    pub fn add(&mut self, other: Tally) {
        for (what, count) in other.counts {
            *self.counts.entry(what).or_default() += count;
        }
        self.findings.extend(other.findings);
    }

    /// The sum of the counts whose names start so.
    pub fn total(&self, prefix: &str) -> usize {
        self.counts.iter().filter(|(what, _)| what.starts_with(prefix)).map(|(_, count)| count).sum()
    }
}

fn fired_in_a_sample(rule: Rule) -> String {
    format!("sampled statements in which {rule} fired")
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>8} {what}"))
    }
}
