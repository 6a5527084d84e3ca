//! Clients for S3 and its like. The endpoint, region and credentials come from the process's `AWS_` variables.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::{ObjectStore, RetryConfig};
use parking_lot::Mutex;

const RETRY_FOR: Duration = Duration::from_secs(20);

/// A client keeps its connections and its credentials.
static CLIENTS: Mutex<BTreeMap<String, Arc<dyn ObjectStore>>> = Mutex::new(BTreeMap::new());

/// Returns the process's one client for a bucket.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it is what the rest of the process uses")]
pub fn client(bucket: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    let mut clients = CLIENTS.lock();
    if !clients.contains_key(bucket) {
        // It fails only if there is one already.
        let _ = rustls::crypto::ring::default_provider().install_default();
        let retries = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
        let store = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retries).build()?;
        clients.insert(bucket.to_owned(), Arc::new(store));
    }
    Ok(clients[bucket].clone())
}
