//! The SQL that Ledgerline borrows from other warehouses.

use testbed::Cluster;

use crate::{LEDGERLINE, python};

#[tokio::test]
async fn borrowed_sql_gives_duckdbs_answers_in_queries_and_views() {
    let cluster = Cluster::start(LEDGERLINE, 3, 1).await;
    python("crates/cli/tests/sql/warehouse_sql.py", &[&cluster.dsn()]).await;
    cluster.assert_nothing_panicked();
}
