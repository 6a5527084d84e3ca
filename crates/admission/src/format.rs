//! The format in which a standby asks the leader to admit a query.

use std::time::Duration;

use executor::MemoryNeed;

use crate::{Demand, Recall};

model::formats! {
    struct Demand {
        0 => memory: MemoryNeed,
        1 => work: Duration,
        2 => is_load: bool,
        3 => blocks_others: bool,
        4 => is_probe: bool,
        #[advisory(V3)] 5 => is_memory_retry: bool,
    }

    enum Recall { #[since(V3)] 0 => Asked, #[since(V3)] 1 => Forced }
}
