//! What a run has done, so that one which compares little or reaches little cannot pass for a clean one.

use std::collections::BTreeMap;
use std::fmt;

use testbed::Reply;

/// Words of EXPLAIN that show which parts of the engine a sample of the statements reach.
const PLAN_WORDS: [&str; 7] = [
    "Redistribute Motion",
    "Broadcast Motion",
    "Runtime Filter",
    "Hot Keys",
    "Partial Aggregate",
    "Nested Loop",
    "CTE Scan",
];

#[derive(Default)]
pub struct Tally {
    counts: BTreeMap<String, usize>,
    pub findings: Vec<String>,
}

impl Tally {
    pub fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }

    pub fn count_plan(&mut self, plan: &[Reply]) {
        let line = |reply: &Reply| match reply {
            Reply::Row(values) => values[0].clone(),
            _ => None,
        };
        let plan = String::from_utf8(plan.iter().filter_map(line).flatten().collect()).unwrap();
        self.count("sampled plans");
        for word in PLAN_WORDS.iter().filter(|word| plan.contains(*word)) {
            self.count(&format!("sampled plans with {word}"));
        }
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

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>8} {what}"))
    }
}
