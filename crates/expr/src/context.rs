//! What an expression may depend on besides its row.

use model::Result;
use serde::{Deserialize, Serialize};

use crate::time::zone::Zone;

/// It is the same on every site of a query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Context {
    /// The session's `TimeZone`; empty means UTC.
    pub time_zone: String,
    /// Microseconds since 1970 UTC.
    pub transaction_start: i64,
    pub statement_start: i64,
}

/// A [`Context`] whose time zone has been looked up.
#[derive(Clone, Default)]
pub(crate) struct Clock {
    pub zone: Zone,
    pub transaction_start: i64,
    pub statement_start: i64,
}

impl Clock {
    pub fn new(context: &Context) -> Result<Self> {
        let zone = if context.time_zone.is_empty() { Zone::default() } else { Zone::named(&context.time_zone)? };
        Ok(Self { zone, transaction_start: context.transaction_start, statement_start: context.statement_start })
    }

    /// What a clock on the session's wall showed when the transaction began.
    pub fn local_now(&self) -> i64 {
        self.zone.to_local(self.transaction_start)
    }
}
