//! Where the rows of a table on only some segments lie. `scripts/narrow_tables.sql` checks the answers that it gives.

use testbed::{Cluster, Session};

use crate::LEDGERLINE;

#[tokio::test]
async fn a_table_on_fewer_segments_has_rows_on_those_alone() {
    let cluster = Cluster::start(LEDGERLINE, 4, 1).await;
    let session = Session::open(&cluster.config().dsn()).await.unwrap();
    session.run("SET ledgerline.table_segments = 3").await;
    for (table, distribution) in [("hashed", "BY (id)"), ("strewn", "RANDOMLY"), ("copied", "REPLICATED")] {
        session.run(&format!("CREATE TABLE {table} (id int) DISTRIBUTED {distribution}")).await;
        session.run(&format!("INSERT INTO {table} SELECT generate_series(1, 100000)")).await;
        session.run(&format!("DELETE FROM {table} WHERE id % 2 = 0")).await;
        let policy = format!("SELECT numsegments FROM gp_distribution_policy WHERE localoid = '{table}'::regclass");
        assert_eq!(session.value(&policy).await, "3");
        let size = format!("SELECT rows FROM gp_table_size WHERE relname = '{table}'");
        assert_eq!(session.value(&size).await, "50000");
        for segment in 0..4 {
            let count = session.value(&format!("SELECT count(*) FROM {table} WHERE gp_segment_id = {segment}")).await;
            assert_eq!(count == "0", segment == 3, "{table} has {count} rows on segment {segment}");
        }
    }
}
