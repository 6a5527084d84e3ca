//! A round: one seed's tables, and some hundreds of statements on them, each sent to both systems.
//!
//! Invariant: between statements both systems hold the same rows. A write commits only if they agreed about it.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use model::{Rule, RuleSet};
use testbed::{Cluster, Reply, RoundTrip, Wire, difference, view_round_trip};

use crate::constraints;
use crate::dice::{Dice, Part};
use crate::dump;
use crate::errors::{Mistake, without_mistake};
use crate::from::parenthesized;
use crate::ordered::{self, Streams};
use crate::overflow::{self, Proof};
use crate::patterns::lookups;
use crate::policies;
use crate::query::{FENCE, digest};
use crate::scope::Scope;
use crate::tables::{Table, tables};
use crate::tally::{OVER_38_DIGITS, Tally, UNNEEDED_OVERFLOW};

const STATEMENTS: usize = 500;
/// So many [`ordered`] ones follow them.
const ORDERED_STATEMENTS: usize = 125;
/// One in so many of those tests a rule of [volatile](crate::volatile) calls instead.
const VOLATILE_ONE_IN: u64 = 5;
const PROGRAM_ONE_IN: u64 = 7;
const STATEMENTS_PER_SETTINGS: usize = 10;
/// Few statements are slow enough to be probed for empty inputs, so one set of switches in so many statements forces it.
const STATEMENTS_PER_PROBING: usize = 100;
/// For the same reason, so does one set in so many force a second plan from the true sizes.
const STATEMENTS_PER_REPLANNING: usize = 70;
/// Likewise for reading the mirrors, which an even cluster does not do.
const STATEMENTS_PER_MIRRORING: usize = 30;
/// Likewise for interrupting each result and resuming it.
const STATEMENTS_PER_RESUMING: usize = 40;
/// Likewise for checkpoints, which only a long query has.
const STATEMENTS_PER_CHECKPOINTING: usize = 20;
/// Once in so many statements, the latest few aggregates are run again, and held against any answers that were kept.
const STATEMENTS_PER_REPEAT: usize = 50;
const REPEATED_QUERIES: usize = 4;
/// A statement that PostgreSQL answers within `REFERENCE_OPTIONS`' timeout, and Ledgerline not within this, has hung.
pub const HANG: Duration = Duration::from_secs(120);
/// A statement that is about to time out is asked twice, this far apart, how many rows it has made.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
pub const TIMED_OUT: &str = "57014";
const REFERENCE_OPTIONS: &str = "-c statement_timeout=3s -c max_parallel_workers_per_gather=0";
const MAX_STATEMENT: usize = 5000;
/// This share of the statements is run again under EXPLAIN, to count the rules that fire.
const EXPLAINED_PERCENT: usize = 10;
/// Unless `FUZZ_VIEWS_ONE_IN` says otherwise, one in so many queries also makes the round trip as a view.
const VIEWS_ONE_IN: usize = 25;
/// Without the probes, only a statement on tables of at most so many rows is sure to end in time.
const MAX_ROWS_WITHOUT_PROBES: f64 = 120.0;
const NO_ROLE: &str = "NONE";
const MAX_FINDINGS: usize = 5;

/// How many statements of each sort a round has. `FUZZ_STATEMENTS=0` leaves only the ordered ones.
pub fn statements() -> (usize, usize) {
    (crate::variable("FUZZ_STATEMENTS", STATEMENTS), crate::variable("FUZZ_ORDERED_STATEMENTS", ORDERED_STATEMENTS))
}

pub struct Round {
    seed: u64,
    ours: Wire,
    /// The port and process id of `ours`, by which another connection can watch its statements.
    port: u16,
    pid: i64,
    reference: Wire,
    tables: Vec<Table>,
    /// What it takes to get here again.
    history: Vec<String>,
    disabled: RuleSet,
    /// Whether it has come to its [`ordered`] statements.
    is_ordered: bool,
    /// The queries that have made the round trip as views.
    viewed: Vec<String>,
    /// The seeds of the queries with aggregates that have agreed, and of those that were last repeated.
    aggregates: Vec<u64>,
    repeated: Vec<u64>,
    /// What SET ROLE has been given.
    role: String,
}

struct Statement {
    sql: String,
    /// For a write, a query that shows its effect.
    check: Option<String>,
    commits: bool,
    purpose: Purpose,
    is_explained: bool,
    needs_probes: bool,
    parts: Vec<Part>,
}

impl Statement {
    fn plain(sql: String, check: Option<String>) -> Statement {
        let purpose = Purpose::Answer;
        Statement { sql, check, commits: false, purpose, is_explained: false, needs_probes: true, parts: Vec::new() }
    }
}

/// See [`crate::errors`].
enum Purpose {
    Answer,
    /// An answer whose rows must come in order, although no ORDER BY of its own says so.
    OrderedAnswer,
    Mistake(Mistake),
    /// If PostgreSQL fails on the statement but answers this query, it has met the trap, as any plan must.
    /// A write has none, since nothing else in it can fail.
    Trap {
        premise: Option<String>,
    },
}

enum Outcome {
    Agreed {
        has_rows: bool,
    },
    /// Both failed, with this SQLSTATE.
    FailedAlike(String),
    /// PostgreSQL took too long or lacks a feature, so there is nothing to compare with.
    Unanswered(String),
    /// PostgreSQL met a value that another order of evaluation need not meet, so Ledgerline may fail or not.
    DependsOnOrder {
        we_failed: bool,
    },
    /// Ledgerline found a second row in a lookup on which PostgreSQL fails too, but which its plan happened not to run.
    RanAFailingLookup,
    /// Ledgerline alone overflowed, and PostgreSQL has shown that the statement may.
    Overflowed(Proof),
    /// Both rejected a statement that may be wrong in several places, with different SQLSTATEs.
    ReportedAnotherMistake,
    /// A statement with a mistake also used something that Ledgerline says it does not support.
    Refused(String),
    /// Ledgerline alone failed, but only while some rules were disabled, so that it evaluated something for more rows.
    NeedsRules,
    /// Ledgerline met a value that PostgreSQL did not. [`Round::compare`] makes another outcome of this.
    FailedAlone {
        code: String,
        message: String,
        how: String,
    },
    /// Ledgerline took longer than [`HANG`]. This is a finding, like a difference, but is not shrunk.
    TimedOut(String),
    Differed(String),
}

impl Round {
    pub async fn run(seed: u64, cluster: &Cluster, reference_port: u16) -> Tally {
        let port = cluster.port();
        let (dice, schema) = (Dice::new(seed, &[]), format!("-c search_path=round_{seed}"));
        let mut ours = Wire::connect(port, &format!("{schema} -c statement_timeout={}s", HANG.as_secs())).await;
        let reference = Wire::connect(reference_port, &format!("{schema} {REFERENCE_OPTIONS}")).await;
        let pid = number(&ours.query("SELECT pg_backend_pid()").await).expect("a process id");
        let mut round = Round {
            seed,
            ours,
            port,
            pid,
            reference,
            tables: tables(&dice),
            history: Vec::new(),
            disabled: RuleSet::default(),
            is_ordered: false,
            viewed: Vec::new(),
            aggregates: Vec::new(),
            repeated: Vec::new(),
            role: NO_ROLE.to_owned(),
        };
        round.load().await;
        let (mut tally, mut switches) = (Tally::default(), String::new());
        round.constrain(&mut tally).await;
        let beginning = crate::undo::Mark::of(&mut round.ours, &round.tables).await;
        let probes = Dice::new(seed.rotate_left(8), &[]);
        let (unordered, ordered) = statements();
        for number in 0..unordered + ordered {
            if number == unordered {
                round.load_for_ordered().await;
            }
            if number % STATEMENTS_PER_REPEAT == 0 && number < unordered {
                round.repeat_aggregates(&mut tally).await;
            }
            if number % STATEMENTS_PER_SETTINGS == 0 {
                round.disabled = disabled_rules(&dice);
                switches = settings(&dice, round.disabled);
                switches += &format!("; SET ledgerline.force_probes = {}", number % STATEMENTS_PER_PROBING == 0);
                switches += &format!("; SET ledgerline.force_replanning = {}", number % STATEMENTS_PER_REPLANNING == 0);
                switches += &format!("; SET ledgerline.force_mirrors = {}", number % STATEMENTS_PER_MIRRORING == 0);
                switches += &format!("; SET ledgerline.force_resumption = {}", number % STATEMENTS_PER_RESUMING == 0);
                switches +=
                    &format!("; SET ledgerline.force_checkpoints = {}", number % STATEMENTS_PER_CHECKPOINTING == 0);
                must(&mut round.ours, &switches).await;
                must(&mut round.reference, &switches).await;
            }
            let mut seeds = std::iter::repeat_with(|| dice.seed());
            let seed = seeds.find(|&seed| round.statement(seed, &[]).sql.len() <= MAX_STATEMENT).unwrap();
            if probes.chance(30) && !round.statement(seed, &[]).needs_probes {
                round.try_one_without_probes(seed, &switches, &mut tally).await;
            } else {
                round.try_one(seed, &switches, &mut tally).await;
            }
            if tally.findings.len() >= MAX_FINDINGS {
                break;
            }
        }
        let undone = beginning.check(&mut round.ours, &round.tables, &mut tally).await;
        tally.findings.extend(undone.err().map(|how| round.report(seed, "", "-- Reading the past", &how)));
        if round.is_ordered {
            round.try_dialect(&switches, &mut tally).await;
            round.try_dump(cluster, &mut tally).await;
        }
        must(&mut round.reference, "SET statement_timeout = 0").await;
        for workload in [crate::related::FOREIGN_KEYS, crate::user_types::WORKLOAD] {
            let outcome = workload.compare(seed, &mut round.ours, &mut round.reference, &mut tally).await;
            tally.findings.extend(outcome.err());
        }
        round.try_under_policies(&mut tally).await;
        for wire in [&mut round.ours, &mut round.reference] {
            must(wire, &format!("DROP SCHEMA round_{seed} CASCADE")).await;
        }
        tally
    }

    async fn load(&mut self) {
        let schema = format!("CREATE SCHEMA round_{}", self.seed);
        let mut reference = vec!["SET LOCAL statement_timeout = 0".to_owned(), schema.clone()];
        must(&mut self.ours, &schema).await;
        // In a third of the rounds, tables lie on different numbers of segments, as in a cluster that has grown.
        let widths = Dice::new(!self.seed, &[]);
        let partitions = Dice::new(self.seed.rotate_left(32), &[]);
        for table @ Table { relation, definition, distribution, filling, .. } in &self.tables {
            if self.seed % 3 == 2 {
                self.history.push(format!("SET ledgerline.table_segments = {}", widths.pick(&[0, 1, 2, 2, 3])));
            }
            let clause = partitions.maybe(35, || crate::partitions::partition_clause(table, &partitions));
            self.history.push(format!("{definition} DISTRIBUTED {distribution} {}", clause.unwrap_or_default()));
            self.history.extend_from_slice(filling);
            reference.extend([definition.clone(), filling.join(";"), format!("ANALYZE {}", relation.sql)]);
        }
        must(&mut self.reference, &reference.join(";")).await;
        for sql in &self.history {
            must(&mut self.ours, sql).await;
        }
    }

    /// Gives some tables a CHECK, and tries the keys that Ledgerline must refuse.
    async fn constrain(&mut self, tally: &mut Tally) {
        let dice = Dice::new(self.seed.rotate_left(24), &[]);
        // Otherwise a busy machine would give the round other tables.
        must(&mut self.reference, "SET statement_timeout = 0").await;
        for position in 0..self.tables.len() {
            for sql in constraints::refused_keys(&self.tables[position]) {
                let replies = self.ours.query(&format!("BEGIN; {sql}")).await;
                must(&mut self.ours, "ROLLBACK").await;
                match error(&replies) {
                    Some(("0A000", _)) => tally.count("keys of jsonb that were refused"),
                    other => tally.findings.push(self.report(0, "", &sql, &format!("Not refused: {other:?}"))),
                }
            }
            let Some((sql, rows)) = dice.maybe(40, || constraints::check(&self.tables[position], &dice)) else {
                continue;
            };
            let check = Some(digest(&self.tables[position].relation));
            let statement = Statement::plain(sql, check);
            match self.compare(&statement, true).await {
                Outcome::Agreed { .. } => {
                    tally.count("tables with a CHECK");
                    self.tables[position].checked_rows = Some(rows);
                }
                Outcome::Differed(how) | Outcome::TimedOut(how) => {
                    tally.findings.push(self.report(position as u64, "", &statement.sql, &how));
                }
                Outcome::FailedAlike(_) | Outcome::DependsOnOrder { .. } => tally.count("checks that a row broke"),
                _ => tally.count("checks that could not be compared"),
            }
        }
        must(&mut self.reference, "RESET statement_timeout").await;
    }

    async fn try_under_policies(&mut self, tally: &mut Tally) {
        let dice = Dice::new(self.seed.rotate_left(40), &[]);
        let role = format!("reader_{}", self.seed);
        self.is_ordered = false;
        for sql in policies::definitions(&dice, &format!("round_{}", self.seed), &role, &self.tables) {
            self.on_both(&sql).await;
            self.history.push(sql);
        }
        self.on_both("RESET ALL").await;
        for _ in 0..crate::variable("FUZZ_POLICY_STATEMENTS", policies::STATEMENTS) / STATEMENTS_PER_SETTINGS {
            self.disabled = disabled_rules(&dice);
            let switches = format!("RESET ROLE; {}; SET ROLE {role}", settings(&dice, self.disabled));
            self.on_both(&switches).await;
            self.role.clone_from(&role);
            for seed in [(); STATEMENTS_PER_SETTINGS].map(|()| dice.seed()) {
                if self.statement(seed, &[]).sql.len() <= MAX_STATEMENT && tally.findings.len() < MAX_FINDINGS {
                    self.try_one(seed, &switches, tally).await;
                    tally.count("statements under row-level security");
                }
            }
        }
        self.on_both(&format!("RESET ROLE; SET statement_timeout = 0; DROP OWNED BY {role}; DROP ROLE {role}")).await;
    }

    /// Each query is repeated twice: at once, and after more writes.
    async fn repeat_aggregates(&mut self, tally: &mut Tally) {
        let switches = "RESET ALL; SET ledgerline.reuse = 'check'";
        self.on_both(switches).await;
        self.disabled = RuleSet::default();
        let count = crate::variable("FUZZ_REPEATED", REPEATED_QUERIES) / 2;
        let fresh: Vec<_> = self.aggregates.drain(..).rev().take(count).collect();
        for seed in [std::mem::replace(&mut self.repeated, fresh.clone()), fresh].concat() {
            let statement = self.statement(seed, &[]);
            match self.compare(&statement, false).await {
                Outcome::Differed(how) | Outcome::TimedOut(how) => {
                    tally.findings.push(self.report(seed, switches, &statement.sql, &how));
                }
                _ => tally.count("aggregates that were repeated"),
            }
        }
        self.on_both("RESET ALL").await;
    }

    async fn on_both(&mut self, sql: &str) {
        must(&mut self.ours, sql).await;
        must(&mut self.reference, sql).await;
    }

    /// Only a superuser may.
    async fn disable(&mut self, rules: RuleSet) {
        let sql = format!("RESET ROLE; SET ledgerline.disabled_rules = '{rules}'; SET ROLE {}", self.role);
        must(&mut self.ours, &sql).await;
    }

    async fn try_dump(&mut self, cluster: &Cluster, tally: &mut Tally) {
        let schema = format!("round_{}", self.seed);
        let form = dump::form(self.seed);
        must(&mut self.reference, "SET statement_timeout = 0").await;
        for sql in dump::thinning(form, &self.tables) {
            self.on_both(&sql).await;
            self.history.push(sql);
        }
        let round_trip =
            dump::assert_round_trips(cluster, &schema, form, &self.tables, &self.viewed, &mut self.history);
        match AssertUnwindSafe(round_trip).catch_unwind().await {
            Ok(()) => tally.count(&format!("round trips of dumps: {form:?}")),
            Err(panic) => {
                let what = format!("-- A dump ({form:?})");
                tally.findings.push(self.report(self.seed, "", &what, crate::message_of(&*panic)));
            }
        }
    }

    async fn try_one_without_probes(&mut self, seed: u64, switches: &str, tally: &mut Tally) {
        let others = self.disabled;
        self.disabled.insert(Rule::EmptinessProbes);
        let switches_without = format!("{switches}; SET ledgerline.disabled_rules = '{}'", self.disabled);
        must(&mut self.ours, &switches_without).await;
        self.try_one(seed, &switches_without, tally).await;
        tally.count("statements without the probes");
        self.disabled = others;
        must(&mut self.ours, switches).await;
    }

    async fn load_for_ordered(&mut self) {
        self.is_ordered = true;
        must(&mut self.reference, "SET statement_timeout = 0").await;
        for (sql, clause) in ordered::schema(&Dice::new(self.seed.rotate_left(16), &[])) {
            must(&mut self.reference, &sql).await;
            let sql = format!("{sql} {clause}");
            must(&mut self.ours, &sql).await;
            self.history.push(sql);
        }
        must(&mut self.reference, &format!("RESET statement_timeout; {}", ordered::REFERENCE_SETTINGS)).await;
    }

    async fn try_one(&mut self, seed: u64, switches: &str, tally: &mut Tally) {
        let statement = self.statement(seed, &[]);
        match self.compare(&statement, statement.commits).await {
            Outcome::Agreed { has_rows } => {
                tally.count(match (&statement.purpose, &statement.check) {
                    (Purpose::Mistake(_), _) => "agreed: statements that were only prepared",
                    _ if self.is_ordered => "agreed: queries and writes that read an order",
                    (_, Some(_)) => "agreed: writes",
                    (_, None) => "agreed: queries",
                });
                if has_rows && statement.check.is_none() {
                    tally.count("answers with at least one row");
                }
                let is_query = statement.check.is_none() && matches!(statement.purpose, Purpose::Answer);
                if is_query
                    && has_rows
                    && ["count(", "sum(", "max(", "min("].iter().any(|it| statement.sql.contains(it))
                {
                    self.aggregates.push(seed);
                }
                // The round trip renames tables, which only their owner may.
                if is_query
                    && self.role == NO_ROLE
                    && seed.is_multiple_of(crate::variable("FUZZ_VIEWS_ONE_IN", VIEWS_ONE_IN) as u64)
                {
                    self.try_as_view(&statement.sql, tally).await;
                }
                if statement.is_explained {
                    let sql = crate::programs::query_of(&statement.sql).unwrap_or(&statement.sql);
                    let definition = &statement.sql[..statement.sql.len() - sql.len()];
                    must(&mut self.ours, &format!("BEGIN; {definition}")).await;
                    tally.count_rules(self.ours.rules_fired_by(sql).await);
                    must(&mut self.ours, "ROLLBACK").await;
                }
            }
            Outcome::FailedAlike(code) => tally.count(&format!("agreed: both failed with {code}")),
            Outcome::DependsOnOrder { we_failed } => {
                let who = if we_failed { "both" } else { "only PostgreSQL" };
                tally.count(&format!("depends on the order of evaluation: {who} failed"));
            }
            Outcome::RanAFailingLookup => tally.count("tolerated: only Ledgerline ran a lookup that fails on both"),
            Outcome::Overflowed(proof) => {
                println!("FUZZ_SEED={}: tolerated an overflow ({proof:?}) from {}", self.seed, statement.sql);
                tally.count(match proof {
                    Proof::Over38Digits => OVER_38_DIGITS,
                    Proof::UnneededRows => UNNEEDED_OVERFLOW,
                });
            }
            Outcome::ReportedAnotherMistake => tally.count("depends on the order of analysis: both failed"),
            Outcome::NeedsRules => {
                println!(
                    "FUZZ_SEED={}: tolerated a failure without {} from {}",
                    self.seed, self.disabled, statement.sql
                );
                tally.count("tolerated: Ledgerline failed only without some rules");
            }
            Outcome::Refused(message) => tally.count(&format!("refused: {message}")),
            Outcome::Unanswered(code) => tally.count(&format!("skipped, since PostgreSQL gave {code}")),
            Outcome::TimedOut(how) => {
                let how = format!("{how}\n{}", self.try_with_default_settings(&statement, switches).await);
                tally.findings.push(self.report(seed, switches, &statement.sql, &how));
            }
            Outcome::Differed(how) | Outcome::FailedAlone { how, .. } => {
                let (sql, how) = self.shrink(seed, statement, how).await;
                tally.findings.push(self.report(seed, switches, &sql, &how));
            }
        }
    }

    /// Writes a script that repeats a finding, and prints and returns the finding's text.
    fn report(&self, seed: u64, switches: &str, sql: &str, how: &str) -> String {
        let script = format!("{}/fuzz-{}-{seed}.sql", crate::scripts_folder(), self.seed);
        std::fs::write(&script, format!("{};\n{switches};\n{sql};\n", self.history.join(";\n"))).unwrap();
        let finding = format!("FUZZ_SEED={}, or run {script}\n{sql}\n{how}", self.seed);
        eprintln!("{finding}\n");
        finding
    }

    /// Says whether a statement that timed out also does so with every rule enabled and no other switch set.
    async fn try_with_default_settings(&mut self, statement: &Statement, switches: &str) -> String {
        must(&mut self.ours, "RESET ALL; BEGIN").await;
        let started = std::time::Instant::now();
        let (replies, progress) = self.query_and_watch(&statement.sql).await;
        let seconds = started.elapsed().as_secs_f64();
        must(&mut self.ours, "ROLLBACK").await;
        must(&mut self.ours, switches).await;
        match error(&replies) {
            None => format!("Under default settings it finished in {seconds:.1} s."),
            Some((TIMED_OUT, _)) => format!("Under default settings it timed out too. {progress}"),
            Some((code, message)) => format!("Under default settings it failed in {seconds:.1} s: {code} {message}"),
        }
    }

    /// Ledgerline's replies, and whether the statement was progressing if it came close to its timeout.
    async fn query_and_watch(&mut self, sql: &str) -> (Vec<Reply>, String) {
        let mut progress = "Its progress is unknown.".to_owned();
        let watch = async {
            tokio::time::sleep(HANG - 2 * PROGRESS_INTERVAL).await;
            progress = progress_of(self.port, self.pid).await.unwrap_or(progress.clone());
            std::future::pending().await
        };
        let replies = tokio::select! {
            replies = tokio::time::timeout(2 * HANG, self.ours.query(sql)) => replies.ok(),
            () = watch => None,
        };
        (replies.unwrap_or_else(|| panic!("not even a timeout ended {sql}\n{progress}")), progress)
    }

    async fn try_dialect(&mut self, switches: &str, tally: &mut Tally) {
        const STATEMENTS: usize = 20;
        let dice = Dice::new(self.seed.rotate_left(24), &[]);
        for _ in 0..crate::variable("FUZZ_BORROWED_STATEMENTS", STATEMENTS) {
            let (sql, plain) = crate::dialect::statement(&dice);
            let expected = self.reference.query(&plain).await;
            self.reference.query("ROLLBACK").await;
            if error(&expected).is_some_and(|(code, _)| says_nothing_of_the_statement(code)) {
                continue;
            }
            let got = self.ours.query(&sql).await;
            self.ours.query("ROLLBACK").await;
            match difference("", &expected, &got) {
                Some(how) => tally.findings.push(self.report(self.seed, switches, &sql, &how)),
                None => tally.count("statements in borrowed SQL that agreed with a plain spelling"),
            }
        }
    }

    async fn try_as_view(&mut self, sql: &str, tally: &mut Tally) {
        match view_round_trip(&mut self.ours, &mut self.reference, sql, &sql.replace(FENCE, "OFFSET 0")).await {
            RoundTrip::Skipped => tally.count("round trips of views that PostgreSQL could not make"),
            RoundTrip::Agreed => {
                tally.count("round trips of views");
                self.viewed.push(sql.to_owned());
            }
            RoundTrip::Differed(how) => tally.findings.push(format!("FUZZ_SEED={}\n{sql}\n{how}", self.seed)),
        }
    }

    fn statement(&self, seed: u64, pruned: &[Part]) -> Statement {
        let dice = Dice::new(seed, pruned);
        if self.is_ordered {
            let (sql, is_in_order) = match seed.is_multiple_of(VOLATILE_ONE_IN) {
                // The gaps that it leaves are not compared.
                true => (format!("{}; {}", crate::volatile::statement(&dice), ordered::RESET), false),
                false if seed % PROGRAM_ONE_IN == 1 => (crate::programs::statement(&dice), false),
                false => Streams::new(&dice).statement(),
            };
            return Statement {
                purpose: if is_in_order { Purpose::OrderedAnswer } else { Purpose::Answer },
                parts: dice.parts(),
                is_explained: crate::programs::query_of(&sql).is_some(),
                ..Statement::plain(format!("{}; {sql}", ordered::RESET), Some(ordered::CHECK.to_owned()))
            };
        }
        let mut max_rows = match dice.below(100) {
            0..30 => 50.0,
            30..55 => 120.0,
            55..78 => 600.0,
            78..90 => 9000.0,
            90..98 => 70_000.0,
            _ => 200_000.0,
        };
        let scope = Scope::new(&dice, self.tables.iter().map(|table| table.relation.clone()).collect(), max_rows);
        let scope = Scope { disabled: self.disabled, ..scope };
        let target = dice.try_pick(self.tables.iter().filter(|table| table.relation.rows <= max_rows));
        let target = target.filter(|_| dice.chance(8));
        let mut check = target.map(|table| digest(&table.relation));
        let ordinary = || target.map_or_else(|| scope.report(), |table| scope.write(table));
        let mut is_explained = dice.chance(EXPLAINED_PERCENT);
        let (sql, purpose) = match (dice.below(100), target) {
            (0..8, _) => {
                let mistake = if dice.chance(25) { Mistake::WrongType } else { Mistake::Local };
                dice.allow(mistake);
                check = None;
                is_explained = false;
                (format!("PREPARE mistaken AS {}; DEALLOCATE mistaken", ordinary()), Purpose::Mistake(mistake))
            }
            (8..14, Some(table)) => (scope.trapped_write(table), Purpose::Trap { premise: None }),
            (8..14, None) => {
                let (sql, premise) = scope.trapped_query();
                (sql, Purpose::Trap { premise: Some(premise) })
            }
            (14..22, None) => {
                is_explained = true;
                // Some rules are only for large tables.
                if dice.chance(25) {
                    max_rows = 200_000.0;
                }
                let scope = Scope { max_rows, ..scope.clone() };
                (digest(&parenthesized(dice.part(|| scope.pattern()))), Purpose::Answer)
            }
            _ => (ordinary(), Purpose::Answer),
        };
        let commits = dice.chance(50) && matches!(purpose, Purpose::Answer);
        let needs_probes = max_rows > MAX_ROWS_WITHOUT_PROBES;
        Statement { sql, check, commits, purpose, is_explained, needs_probes, parts: dice.parts() }
    }

    async fn compare(&mut self, statement: &Statement, commits: bool) -> Outcome {
        let mut outcome = self.compare_once(statement, commits).await;
        if matches!(outcome, Outcome::FailedAlone { .. }) && self.disabled != RuleSet::default() {
            self.disable(RuleSet::default()).await;
            outcome = match self.compare_once(statement, false).await {
                Outcome::Agreed { .. } | Outcome::FailedAlike(_) => Outcome::NeedsRules,
                Outcome::Differed(how) | Outcome::TimedOut(how) => {
                    Outcome::Differed(format!("with ledgerline.disabled_rules reset, {how}"))
                }
                // A second try that proves nothing, as when PostgreSQL runs out of time, excuses nothing.
                _ => outcome,
            };
            self.disable(self.disabled).await;
        }
        let Outcome::FailedAlone { code, message, how } = outcome else { return outcome };
        if code == "21000" && self.has_failing_lookup(&statement.sql).await {
            return Outcome::RanAFailingLookup;
        }
        let proof = overflow::prove(&mut self.reference, &statement.sql, (&code, &message)).await;
        proof.map_or(Outcome::Differed(how), Outcome::Overflowed)
    }

    async fn has_failing_lookup(&mut self, sql: &str) -> bool {
        for lookup in lookups(sql) {
            if matches!(error(&self.reference.query(&lookup).await), Some(("21000", _))) {
                return true;
            }
        }
        false
    }

    async fn compare_once(&mut self, statement: &Statement, commits: bool) -> Outcome {
        let Some(check) = &statement.check else {
            return self.compare_answers(&statement.sql, &statement.purpose).await;
        };
        let outcome = self.compare_answers(&format!("BEGIN; {}; {check}", statement.sql), &statement.purpose).await;
        let commits = commits && matches!(outcome, Outcome::Agreed { .. });
        for wire in [&mut self.ours, &mut self.reference] {
            must(wire, if commits { "COMMIT" } else { "ROLLBACK" }).await;
        }
        self.history.extend(commits.then(|| statement.sql.clone()));
        outcome
    }

    async fn compare_answers(&mut self, sql: &str, purpose: &Purpose) -> Outcome {
        let expected = self.reference.query(&ordered::for_reference(&sql.replace(FENCE, "OFFSET 0"))).await;
        if let Some((code, message)) = error(&expected)
            && (says_nothing_of_the_statement(code) || loses_track_of_using(message))
        {
            return Outcome::Unanswered(code.to_owned());
        }
        let (got, progress) = self.query_and_watch(sql).await;
        if let Some((TIMED_OUT, message)) = error(&got) {
            return Outcome::TimedOut(format!("Ledgerline: {TIMED_OUT} {message}\n{progress}"));
        }
        if let (Purpose::Mistake(_), Some(("0A000", message))) = (purpose, error(&got)) {
            return Outcome::Refused(message.to_owned());
        }
        if let Some(expected) = error(&expected) {
            return self.compare_errors(sql, expected, error(&got), purpose).await;
        }
        match error(&got) {
            Some((code, message)) if is_caused_by_data(code) => {
                let how = format!("Ledgerline: {code} {message}");
                Outcome::FailedAlone { code: code.to_owned(), message: message.to_owned(), how }
            }
            Some((code, message)) => Outcome::Differed(format!("Ledgerline: {code} {message}")),
            None => {
                let has_rows = expected.iter().any(|reply| matches!(reply, Reply::Row(_)));
                let order_decider = match purpose {
                    Purpose::OrderedAnswer => "ORDER BY",
                    _ if sql.starts_with("BEGIN") => "",
                    _ => sql,
                };
                difference(order_decider, &expected, &got).map_or(Outcome::Agreed { has_rows }, Outcome::Differed)
            }
        }
    }

    /// Judges what Ledgerline did with a statement on which PostgreSQL failed.
    async fn compare_errors(
        &mut self,
        sql: &str,
        expected: (&str, &str),
        got: Option<(&str, &str)>,
        purpose: &Purpose,
    ) -> Outcome {
        let (code, message) = expected;
        let our_code = got.map(|(code, _)| code);
        let is_certain = match purpose {
            Purpose::Mistake(_) => true,
            _ if !is_caused_by_data(code) => true,
            // Only a MERGE that also deletes could make room for a key after PostgreSQL has refused it.
            _ if code == "23505" && got.is_none() && !sql.contains("THEN DELETE") => true,
            // Every row that a write stores is checked, in whatever order they come.
            _ if matches!(code, "23502" | "23514") && got.is_none() => true,
            Purpose::Answer | Purpose::OrderedAnswer => false,
            Purpose::Trap { premise: None } => true,
            Purpose::Trap { premise: Some(premise) } => {
                error(&self.reference.query(&premise.replace(FENCE, "OFFSET 0")).await).is_none()
            }
        };
        match got {
            _ if !is_certain && our_code.is_none_or(is_caused_by_data) => {
                Outcome::DependsOnOrder { we_failed: got.is_some() }
            }
            _ if our_code == Some(code) => Outcome::FailedAlike(code.to_owned()),
            // One row breaks a policy, and another a constraint.
            Some(got) if matches!(purpose, Purpose::Answer) && [expected, got].into_iter().all(blames_a_row) => {
                Outcome::DependsOnOrder { we_failed: true }
            }
            Some((ours, _)) if matches!(purpose, Purpose::Mistake(Mistake::WrongType)) && ours[..2] == code[..2] => {
                Outcome::ReportedAnotherMistake
            }
            // The grammar now and then makes a mistake of its own, such as an aggregate in a window's FILTER.
            Some(_) if matches!(purpose, Purpose::Mistake(Mistake::Local)) && self.has_another_mistake(sql).await => {
                Outcome::ReportedAnotherMistake
            }
            // On the way to the trap, Ledgerline may meet an error that PostgreSQL does not.
            Some((ours, message))
                if matches!(purpose, Purpose::Trap { premise: Some(_) }) && is_caused_by_data(ours) =>
            {
                let how = format!("PostgreSQL: {code}\nLedgerline: {ours} {message}");
                Outcome::FailedAlone { code: ours.to_owned(), message: message.to_owned(), how }
            }
            _ => {
                let ours = got.map_or("no error".to_owned(), |(code, message)| format!("{code} {message}"));
                Outcome::Differed(format!("PostgreSQL: {code} {message}\nLedgerline: {ours}"))
            }
        }
    }

    async fn has_another_mistake(&mut self, sql: &str) -> bool {
        let mended = without_mistake(sql);
        mended != sql && error(&self.reference.query(&mended).await).is_some()
    }

    /// Prunes each part in turn, for as long as the systems still differ.
    async fn shrink(&mut self, seed: u64, mut smallest: Statement, mut how: String) -> (String, String) {
        let (mut pruned, mut tried) = (Vec::new(), Vec::new());
        while let Some(&part) = smallest.parts.iter().find(|part| !tried.contains(*part) && !how.contains(TIMED_OUT)) {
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

/// Tells a slow statement from a stuck one, by whether the operators of its plan are still making rows.
async fn progress_of(port: u16, pid: i64) -> Option<String> {
    let sql =
        format!("SELECT sum(rows) FROM gp_stat_query_nodes JOIN pg_stat_activity USING (query_id) WHERE pid = {pid}");
    let mut watcher = Wire::connect(port, "").await;
    let before = number(&watcher.query(&sql).await)?;
    tokio::time::sleep(PROGRESS_INTERVAL).await;
    let after = number(&watcher.query(&sql).await)?;
    let verdict = if after == before { "not progressing" } else { "progressing" };
    Some(format!(
        "It was {verdict}: its operators had made {before} rows, and {after} after {PROGRESS_INTERVAL:?} more."
    ))
}

fn number(replies: &[Reply]) -> Option<i64> {
    let row = replies.iter().find_map(|reply| if let Reply::Row(row) = reply { Some(row) } else { None })?;
    str::from_utf8(row[0].as_ref()?).ok()?.parse().ok()
}

/// A time zone, and switches that must not change any answer.
fn settings(dice: &Dice, disabled: RuleSet) -> String {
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
        format!("ledgerline.disabled_rules = '{disabled}'"),
        format!("ledgerline.motion_buffer_bytes = {}", dice.pick(&[1 << 20, 1 << 20, 1 << 20, 4096, 1])),
        format!("ledgerline.grid_width = {}", dice.pick(&[0, 0, 2, 3])),
        format!("ledgerline.grid_host_size = {}", dice.pick(&[0, 1, 2])),
        format!("ledgerline.exaggeration = {}", if dice.chance(60) { dice.below(1000) } else { 0 }),
        format!("ledgerline.reencode = {}", if dice.chance(60) { 1 + dice.below(1_000_000) } else { 0 }),
        format!("ledgerline.force_cold_scans = {}", dice.chance(40)),
        format!("TimeZone = '{}'", dice.pick(&["UTC", "UTC", "America/New_York", "Asia/Kolkata"])),
        // The tables are too small for an UPDATE to patch their files otherwise.
        format!("ledgerline.force_encodings = {}", dice.chance(65)),
    ]);
    format!("SET {}", values.join("; SET "))
}

/// Mostly none or a few, since a rule is tested only while it is enabled, and often only after others have fired.
///
/// A plan without other rules needs the probes most, so they are disabled apart, for single statements on small tables.
fn disabled_rules(dice: &Dice) -> RuleSet {
    let percent = dice.pick(&[0, 0, 0, 3, 3, 3, 10, 10, 10, 25, 50, 100]);
    Rule::ALL.iter().copied().filter(|rule| *rule != Rule::EmptinessProbes && dice.chance(percent)).collect()
}

/// Whether an error is about PostgreSQL's own limits: time, resources, missing features or a bug.
fn says_nothing_of_the_statement(code: &str) -> bool {
    ["0A", "53", "54", "57", "XX"].contains(&&code[..2])
}

/// PostgreSQL refuses a valid subquery that names the grouping key `k1`, if USING made that key by a cast or a COALESCE.
/// It then complains of `r2.k1`. Only the keys of USING are named so.
fn loses_track_of_using(message: &str) -> bool {
    message.starts_with("subquery uses ungrouped column") && message.contains(".k")
}

/// Whether an error comes from a value or a row: a cardinality violation, a data exception or a broken constraint.
pub fn is_caused_by_data(code: &str) -> bool {
    ["21", "22", "23"].contains(&&code[..2])
}

fn blames_a_row((code, message): (&str, &str)) -> bool {
    is_caused_by_data(code) || message.contains("row violates row-level security policy")
}

pub fn error(replies: &[Reply]) -> Option<(&str, &str)> {
    replies.iter().find_map(|reply| match reply {
        Reply::Error { code, message } => Some((code.as_str(), message.as_str())),
        _ => None,
    })
}

pub async fn must(wire: &mut Wire, sql: &str) {
    assert_eq!(error(&wire.query(sql).await), None, "{sql}");
}
