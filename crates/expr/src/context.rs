//! What an expression may depend on besides its row.

use std::fmt;
use std::sync::Arc;

use model::catalog::{Enums, Run, SequenceOperation};
use model::tid::{Tid, TidAliases};
use model::{ObjectId, Result, Rules};

use crate::Sleep;
use crate::system::System;
use crate::time::parse_datetime::Now;
use crate::time::zone::Zone;

/// It is the same on every site of a query.
#[derive(Clone, Debug, Default)]
pub struct Context {
    /// The session's `TimeZone`; empty means UTC.
    pub time_zone: String,
    /// Whether the session's `DateStyle` reads `01/02/2024` as the first of February.
    pub is_day_first: bool,
    /// Whether `quote_ident` and `%I` quote even a plain name.
    pub quotes_all_identifiers: bool,
    /// `None` is the style `postgres`.
    pub interval_style: Option<IntervalStyle>,
    /// What the short `tid`s that the client has been shown stand for.
    pub tid_aliases: Option<TidAliases>,
    /// Those whose values may be read from text.
    pub enums: Option<Enums>,
    /// Microseconds since 1970 UTC.
    pub transaction_start: i64,
    pub statement_start: i64,
    pub rules: Rules,
    /// Except for this, which only the coordinator has.
    pub system: Option<Arc<dyn System>>,
    /// And these, which each site makes for itself when it starts to run a plan.
    pub sleep: Option<Arc<Sleep>>,
    pub sequences: Option<Arc<dyn Sequences>>,
    /// The microseconds by which its own clock is behind the cluster's.
    pub clock_correction: i64,
    /// Whether a [`ValueReader`](crate::ValueReader) must refuse a text whose reading depends on `is_day_first`.
    pub forbids_date_order: bool,
}

/// The sequences, as the session of a query may use them.
pub trait Sequences: Send + Sync {
    /// Waits for the answer.
    fn ask(&self, sequence: ObjectId, operation: SequenceOperation) -> Result<Vec<Run>>;
}

impl fmt::Debug for dyn Sequences {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Sequences")
    }
}

/// The settings by which values are spelled.
#[derive(Clone, Copy)]
pub(crate) struct Style<'a> {
    pub zone: &'a Zone,
    pub intervals: Option<IntervalStyle>,
}

impl Style<'_> {
    pub const DEFAULT: Style<'static> = Style { zone: &Zone::Utc, intervals: None };
}

/// A [`Context`] whose time zone has been looked up.
#[derive(Clone, Default)]
pub(crate) struct Clock {
    pub zone: Zone,
    pub is_day_first: bool,
    pub quotes_all_identifiers: bool,
    pub interval_style: Option<IntervalStyle>,
    pub tid_aliases: Option<TidAliases>,
    pub enums: Option<Enums>,
    pub rules: Rules,
    pub sleep: Option<Arc<Sleep>>,
    pub transaction_start: i64,
    pub statement_start: i64,
    pub correction: i64,
    pub system: Option<Arc<dyn System>>,
    pub sequences: Option<Arc<dyn Sequences>>,
}

impl Clock {
    pub fn new(context: &Context) -> Result<Self> {
        let zone = if context.time_zone.is_empty() { Zone::default() } else { Zone::named(&context.time_zone)? };
        let &Context { is_day_first, quotes_all_identifiers, transaction_start, statement_start, .. } = context;
        let system = context.system.clone();
        let sleep = context.sleep.clone();
        let sequences = context.sequences.clone();
        let rules = context.rules.clone();
        Ok(Self {
            zone,
            interval_style: context.interval_style,
            tid_aliases: context.tid_aliases.clone(),
            enums: context.enums.clone(),
            is_day_first,
            quotes_all_identifiers,
            rules,
            transaction_start,
            statement_start,
            correction: context.clock_correction,
            system,
            sleep,
            sequences,
        })
    }

    pub fn style(&self) -> Style<'_> {
        Style { zone: &self.zone, intervals: self.interval_style }
    }

    /// The bytes that hold a `tid` which a client has given.
    pub fn expand_tid(&self, tid: Tid) -> Result<Vec<u8>> {
        Ok(self.tid_aliases.clone().unwrap_or_default().expand(tid)?.to_bytes().to_vec())
    }

    /// What a clock on the session's wall showed when the transaction began.
    pub fn local_now(&self) -> i64 {
        self.now().local()
    }

    pub fn now(&self) -> Now<'_> {
        Now { zone: &self.zone, instant: self.transaction_start, is_day_first: self.is_day_first }
    }
}

/// The values of `IntervalStyle` other than `postgres`, which is the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntervalStyle {
    Iso8601,
    SqlStandard,
    PostgresVerbose,
}

impl IntervalStyle {
    pub fn named(name: &str) -> Option<Self> {
        match name {
            "iso_8601" => Some(Self::Iso8601),
            "sql_standard" => Some(Self::SqlStandard),
            "postgres_verbose" => Some(Self::PostgresVerbose),
            _ => None,
        }
    }
}
