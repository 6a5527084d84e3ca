//! The format in which a standby asks the leader to admit a query.

use std::time::Duration;

use executor::MemoryNeed;

use model::ColumnNumber;
use model::catalog::Tenant;

use crate::sharing::Period;
use crate::{Demand, Footprint, Recall, Usage, WorkGrant};

model::formats! {
    struct Demand {
        0 => memory: MemoryNeed,
        1 => work: Duration,
        2 => is_load: bool,
        3 => blocks_others: bool,
        4 => is_probe: bool,
        #[advisory(V3)] 5 => is_memory_retry: bool,
        #[advisory(V4)] 6 => footprint: Option<Footprint>,
        #[advisory(V4)] 10 => tenant: Option<Tenant>,
        #[advisory(V4)] 11 => session: i32,
        #[advisory(V4)] 12 => shape: Option<u64>,
        #[advisory(V4)] 13 => is_write: bool,
        #[advisory(V4)] 14 => is_patient: bool;
        concurrency, is_new, replaced_estimate, measured_memory
    }

    struct WorkGrant { 0 => short_work: Duration, 1 => expected_work: Duration }

    struct Usage { 0 => most_work: Option<Duration>, 1 => memory: Option<usize> }

    struct Footprint {
        0 => table: u64,
        1 => columns: u64,
        2 => period: Option<Period>,
        #[advisory(V6)] 3 => text_columns: u64,
    }
    struct Period { 0 => column: ColumnNumber, 1 => first: i64, 2 => last: i64 }

    enum Recall { #[since(V3)] 0 => Asked, #[since(V3)] 1 => Forced }
}
