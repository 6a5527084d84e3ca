//! What the tests of subscriptions share.

use testbed::{Cluster, Publisher, PublisherVersion, Session, eventually};

use crate::LEDGERLINE;

/// Makes two tests of each function that takes a publisher's version.
macro_rules! on_each_version {
    ($($test:ident),+ $(,)?) => {$(
        mod $test {
            #[tokio::test]
            async fn on_15() {
                super::$test(testbed::PublisherVersion::V15).await;
            }

            #[tokio::test]
            async fn on_18() {
                super::$test(testbed::PublisherVersion::V18).await;
            }
        }
    )+};
}
pub(super) use on_each_version;

/// A publisher and a cluster, with a session on each.
pub struct Pair {
    pub publisher: Publisher,
    pub cluster: Cluster,
    pub there: Session,
    pub here: Session,
}

impl Pair {
    pub async fn start(version: PublisherVersion) -> Pair {
        Pair::around(Cluster::start(LEDGERLINE, 3, 1).await, version).await
    }

    pub async fn around(cluster: Cluster, version: PublisherVersion) -> Pair {
        let publisher = Publisher::start(version).await;
        Pair { there: publisher.connect().await, here: cluster.connect().await, publisher, cluster }
    }

    pub async fn on_both(&self, sql: &str) {
        self.there.run(sql).await;
        self.here.run(sql).await;
    }

    /// The statement that subscribes to the publication `p`, as `s`.
    pub fn create(&self, options: &str) -> String {
        format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION p {options}", self.publisher.conninfo())
    }

    /// Waits until all that the publisher has committed is applied.
    pub async fn catch_up(&self) {
        catch_up(&self.there, &self.here).await;
    }

    pub async fn assert_equal(&self, tables: &str) {
        self.catch_up().await;
        for table in tables.split(' ') {
            let query = format!("SELECT * FROM {table}");
            let rows = async |session: &Session| Vec::from_iter(itertools::sorted(session.rows(&query).await));
            assert_eq!(rows(&self.here).await, rows(&self.there).await, "{table}");
        }
    }

    /// Waits for the subscription to stop, and returns these columns of its status.
    pub async fn stop(&self, columns: &str) -> String {
        stop(&self.here, columns).await
    }
}

/// The table that `catch_up` writes. It must be on both sides, and published.
pub const MARKS: &str = "CREATE TABLE marks (mark int)";

pub async fn catch_up(there: &Session, here: &Session) {
    let mark = there.value("INSERT INTO marks SELECT count(*) FROM marks RETURNING mark").await;
    let seen = format!("SELECT FROM marks, pg_stat_subscription WHERE mark = {mark} AND state = 'following'");
    let wait = eventually("the subscription catches up", async || here.rows(&seen).await.pop());
    if futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(wait)).await.is_err() {
        panic!("{:?}", here.rows("SELECT * FROM pg_stat_subscription").await);
    }
}

pub async fn stop(here: &Session, columns: &str) -> String {
    let status = format!("SELECT {columns} FROM pg_stat_subscription WHERE state = 'stopped'");
    eventually("the subscription stops", async || here.rows(&status).await.pop()).await
}
