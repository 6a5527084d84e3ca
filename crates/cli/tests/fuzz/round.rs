//! A round: one seed's tables, and some hundreds of statements on them, each sent to both systems.
//!
//! Invariant: between statements both systems hold the same rows. A write commits only if they agreed about it.

use std::time::Duration;

use testbed::{Reply, Wire, difference};

use crate::dice::{Dice, Part};
use crate::query::{FENCE, digest};
use crate::scope::Scope;
use crate::tables::{Table, tables};
use crate::tally::Tally;

pub const STATEMENTS: usize = 500;
const STATEMENTS_PER_SETTINGS: usize = 10;
/// A statement that PostgreSQL answers within `REFERENCE_OPTIONS`' timeout, and Ledgerline not within this, has hung.
const HANG: Duration = Duration::from_secs(120);
const REFERENCE_OPTIONS: &str = "-c statement_timeout=3s -c max_parallel_workers_per_gather=0";
const LONGEST_STATEMENT: usize = 5000;
const EXPLAINED_ONE_IN: u64 = 10;
const MOST_FINDINGS: usize = 5;

pub struct Round {
    seed: u64,
    ours: Wire,
    reference: Wire,
    tables: Vec<Table>,
    /// What it takes to get here again.
    history: Vec<String>,
}

struct Statement {
    sql: String,
    /// For a write, a query that shows its effect.
    check: Option<String>,
    commits: bool,
    parts: Vec<Part>,
}

enum Outcome {
    Agreed {
        has_rows: bool,
    },
    /// PostgreSQL failed or took too long, so there is nothing to compare with.
    Unanswered(String),
    Differed(String),
}

impl Round {
    pub async fn run(seed: u64, port: u16, reference_port: u16) -> Tally {
        let (dice, schema) = (Dice::new(seed, &[]), format!("-c search_path=round_{seed}"));
        let ours = Wire::connect(port, &format!("{schema} -c statement_timeout={}s", HANG.as_secs())).await;
        let reference = Wire::connect(reference_port, &format!("{schema} {REFERENCE_OPTIONS}")).await;
        let mut round = Round { seed, ours, reference, tables: tables(&dice), history: Vec::new() };
        round.load().await;
        let (mut tally, mut switches) = (Tally::default(), String::new());
        for number in 0..STATEMENTS {
            if number % STATEMENTS_PER_SETTINGS == 0 {
                switches = settings(&dice);
                must(&mut round.ours, &switches).await;
                must(&mut round.reference, &switches).await;
            }
            let mut seeds = std::iter::repeat_with(|| dice.seed());
            let seed = seeds.find(|&seed| round.statement(seed, &[]).sql.len() <= LONGEST_STATEMENT).unwrap();
            round.try_one(seed, &switches, &mut tally).await;
            if tally.findings.len() == MOST_FINDINGS {
                break;
            }
        }
        for wire in [&mut round.ours, &mut round.reference] {
            must(wire, &format!("DROP SCHEMA round_{seed} CASCADE")).await;
        }
        tally
    }

    async fn load(&mut self) {
        let schema = format!("CREATE SCHEMA round_{}", self.seed);
        let mut reference = vec!["SET LOCAL statement_timeout = 0".to_owned(), schema.clone()];
        must(&mut self.ours, &schema).await;
        for Table { relation, definition, distribution, filling, .. } in &self.tables {
            self.history.push(format!("{definition} DISTRIBUTED {distribution}"));
            self.history.extend_from_slice(filling);
            reference.extend([definition.clone(), filling.join(";"), format!("ANALYZE {}", relation.sql)]);
        }
        must(&mut self.reference, &reference.join(";")).await;
        for sql in &self.history {
            must(&mut self.ours, sql).await;
        }
    }

    async fn try_one(&mut self, seed: u64, switches: &str, tally: &mut Tally) {
        let statement = self.statement(seed, &[]);
        match self.compare(&statement, statement.commits).await {
            Outcome::Agreed { has_rows } => {
                tally.count(if statement.check.is_some() { "agreed: writes" } else { "agreed: queries" });
                if has_rows && statement.check.is_none() {
                    tally.count("answers with at least one row");
                }
                if seed.is_multiple_of(EXPLAINED_ONE_IN) {
                    tally.count_plan(&self.ours.query(&format!("EXPLAIN {}", statement.sql)).await);
                }
            }
            Outcome::Unanswered(code) => tally.count(&format!("skipped, since PostgreSQL gave {code}")),
            Outcome::Differed(how) => {
                let (sql, how) = self.shrink(seed, statement, how).await;
                let script = format!("{}/fuzz-{}-{seed}.sql", env!("CARGO_TARGET_TMPDIR"), self.seed);
                std::fs::write(&script, format!("{};\n{switches};\n{sql};\n", self.history.join(";\n"))).unwrap();
                let finding = format!("FUZZ_SEED={}, or run {script}\n{sql}\n{how}", self.seed);
                eprintln!("{finding}\n");
                tally.findings.push(finding);
            }
        }
    }

    fn statement(&self, seed: u64, pruned: &[Part]) -> Statement {
        let dice = Dice::new(seed, pruned);
        let most_rows = match dice.below(100) {
            0..30 => 50.0,
            30..55 => 120.0,
            55..78 => 600.0,
            78..90 => 9000.0,
            90..98 => 70_000.0,
            _ => 200_000.0,
        };
        let scope = Scope::new(&dice, self.tables.iter().map(|table| table.relation.clone()).collect(), most_rows);
        let target = dice.try_pick(self.tables.iter().filter(|table| table.relation.rows <= most_rows));
        let (sql, check) = match target.filter(|_| dice.chance(8)) {
            Some(table) => (scope.write(table), Some(digest(&table.relation))),
            None => (scope.report(), None),
        };
        Statement { sql, check, commits: dice.chance(50), parts: dice.parts() }
    }

    async fn compare(&mut self, statement: &Statement, commits: bool) -> Outcome {
        let Some(check) = &statement.check else { return self.compare_answers(&statement.sql).await };
        let outcome = self.compare_answers(&format!("BEGIN; {}; {check}", statement.sql)).await;
        let commits = commits && matches!(outcome, Outcome::Agreed { .. });
        for wire in [&mut self.ours, &mut self.reference] {
            must(wire, if commits { "COMMIT" } else { "ROLLBACK" }).await;
        }
        self.history.extend(commits.then(|| statement.sql.clone()));
        outcome
    }

    async fn compare_answers(&mut self, sql: &str) -> Outcome {
        let expected = self.reference.query(&sql.replace(FENCE, "OFFSET 0")).await;
        if let Some((code, _)) = error(&expected) {
            return Outcome::Unanswered(code.to_owned());
        }
        let got = tokio::time::timeout(2 * HANG, self.ours.query(sql)).await;
        let got = got.unwrap_or_else(|_| panic!("FUZZ_SEED={}: not even a timeout ended {sql}", self.seed));
        match error(&got) {
            Some((code, message)) => Outcome::Differed(format!("Ledgerline: {code} {message}")),
            None => {
                let has_rows = expected.iter().any(|reply| matches!(reply, Reply::Row(_)));
                let order_decider = if sql.starts_with("BEGIN") { "" } else { sql };
                difference(order_decider, &expected, &got).map_or(Outcome::Agreed { has_rows }, Outcome::Differed)
            }
        }
    }

    /// Prunes each part in turn, for as long as the systems still differ.
    async fn shrink(&mut self, seed: u64, mut smallest: Statement, mut how: String) -> (String, String) {
        let (mut pruned, mut tried) = (Vec::new(), Vec::new());
        while let Some(&part) = smallest.parts.iter().find(|part| !tried.contains(*part) && !how.contains("57014")) {
            tried.push(part);
            let candidate = self.statement(seed, &[&pruned[..], &[part]].concat());
            if candidate.sql.len() < smallest.sql.len()
                && let Outcome::Differed(candidates_how) = self.compare(&candidate, false).await
            {
                pruned.push(part);
                (smallest, how) = (candidate, candidates_how);
            }
        }
        (smallest.sql, how)
    }
}

/// A time zone, and switches that must not change any answer.
fn settings(dice: &Dice) -> String {
    let percents_on = [
        ("force_spill", 20),
        ("force_motions", 25),
        ("broadcast", 65),
        ("early_aggregation", 85),
        ("hot_keys", 85),
        ("runtime_filters", 85),
        ("speculative_subqueries", 85),
    ];
    let mut values =
        percents_on.map(|(name, percent)| format!("ledgerline.{name} = {}", dice.chance(percent))).to_vec();
    values.extend([
        format!("ledgerline.motion_buffer_bytes = {}", dice.pick(&[1 << 20, 1 << 20, 1 << 20, 4096, 1])),
        format!("ledgerline.grid_width = {}", dice.pick(&[0, 0, 2, 3])),
        format!("ledgerline.exaggeration = {}", if dice.chance(60) { dice.below(1000) } else { 0 }),
        format!("TimeZone = '{}'", dice.pick(&["UTC", "UTC", "America/New_York", "Asia/Kolkata"])),
    ]);
    format!("SET {}", values.join("; SET "))
}

fn error(replies: &[Reply]) -> Option<(&str, &str)> {
    replies.iter().find_map(|reply| match reply {
        Reply::Error { code, message } => Some((code.as_str(), message.as_str())),
        _ => None,
    })
}

async fn must(wire: &mut Wire, sql: &str) {
    assert_eq!(error(&wire.query(sql).await), None, "{sql}");
}
