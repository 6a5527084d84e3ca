//! Tells `ledgerline status`, which has no login, the largest tables of all the databases.

use std::cmp::Reverse;
use std::sync::Arc;

use interconnect::Network;
use itertools::Itertools;
use model::Result;
use monitor::{ListLargestTables, Monitor};

use crate::spreading::Services;
use crate::transaction::Transaction;

const TABLES_LISTED: usize = 5;

pub(crate) fn serve(network: &Network, services: Services, monitor: Arc<Monitor>) {
    let shared = Arc::new((services, monitor));
    network.handle(move |ListLargestTables| {
        let shared = shared.clone();
        async move { list(&shared.0, &shared.1).await }
    });
}

async fn list(services: &Services, monitor: &Monitor) -> Result<Vec<(String, u64)>> {
    let leader = services.locator.leader().await?;
    let view = Transaction::without_session(leader, &services.broker.superuser_account()).view().await?;
    let sizes = monitor.measure(&view).await?;
    let catalog = view.catalog.of_all_databases();
    let sized = catalog.tables().filter_map(|table| Some((&table.name, sizes.get(&table.id)?.total.bytes)));
    let largest = sized.filter(|(_, bytes)| *bytes > 0).k_smallest_by_key(TABLES_LISTED, |(_, bytes)| Reverse(*bytes));
    Ok(largest.map(|(name, bytes)| (format!("{}.{}", name.schema, name.name), bytes)).collect())
}
