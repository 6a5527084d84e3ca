//! Tells whether a role or a resource group holds more of a process's memory than is its due.
//!
//! Only those that have borrowed beyond their queries' minimums contend. So a role's look-ups make nobody spill.

use std::collections::HashMap;

use model::RoleId;
use model::catalog::Tenant;

use crate::ledger::{Holding, Standing};

#[derive(Clone, Copy, Default)]
struct Share {
    weight: f64,
    claimed: usize,
    minimums: usize,
}

/// By [`Tenant::share`].
#[derive(Default)]
pub(crate) struct Shares(HashMap<RoleId, Share>);

impl Shares {
    /// An account keeps its tenant from when it is given one until it is closed.
    pub fn change(&mut self, before: Holding, after: Holding) {
        let Some(tenant) = before.tenant.or(after.tenant) else { return };
        let [before, after] = [before, after].map(|it| if it.tenant.is_some() { it } else { Holding::default() });
        // The caller holds the broker's lock, so this must not be refused.
        let share = crate::charge_to_process(|| self.0.entry(tenant.share()).or_default());
        share.weight = tenant.relative_weight();
        share.claimed = share.claimed - before.claim() + after.claim();
        share.minimums = share.minimums - before.minimum + after.minimum;
        if share.claimed == 0 {
            self.0.remove(&tenant.share());
        }
    }

    pub fn standing(&self, tenant: Tenant, pool: usize) -> Standing {
        let own =
            Share { weight: tenant.relative_weight(), ..self.0.get(&tenant.share()).copied().unwrap_or_default() };
        let others = self.0.iter().filter(|(id, _)| **id != tenant.share()).map(|(_, share)| share);
        let mut rivals = others.filter(|share| share.claimed > share.minimums);
        let weights = own.weight + rivals.clone().map(|share| share.weight).sum::<f64>();
        // Borrowers always leave some of the pool free.
        let is_over = |share: &Share| share.claimed as f64 > (pool / 4 * 3) as f64 * share.weight / weights;
        match is_over(&own) {
            true if !rivals.clone().all(is_over) => Standing::Over(own.claimed),
            false if rivals.any(is_over) => Standing::Under,
            _ => Standing::Uncontended,
        }
    }
}
