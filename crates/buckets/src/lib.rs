//! Clients for S3 and its like. The endpoint, region and credentials come from the process's `AWS_` variables.

mod proof;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};
use parking_lot::Mutex;

const RETRY_FOR: Duration = Duration::from_secs(20);

/// A client keeps its connections and its credentials.
static CLIENTS: Mutex<BTreeMap<String, Arc<dyn ObjectStore>>> = Mutex::new(BTreeMap::new());

/// Returns the process's one client for a bucket.
pub fn client(bucket: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    let mut clients = CLIENTS.lock();
    if !clients.contains_key(bucket) {
        clients.insert(bucket.to_owned(), Arc::new(builder(bucket).build()?));
    }
    Ok(clients[bucket].clone())
}

/// Makes a client whose caller limits each request's time itself.
pub fn untimed_client(bucket: &str) -> object_store::Result<object_store::aws::AmazonS3> {
    builder(bucket).with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day").build()
}

/// Makes a client that presents no credentials, and so can do only what anyone may.
pub fn anonymous_client(bucket: &str) -> object_store::Result<impl ObjectStore + use<>> {
    builder(bucket).with_skip_signature(true).build()
}

/// Returns the process's one client for the catalogs of tables in buckets. It follows no redirection.
pub fn web_client() -> reqwest::Result<reqwest::Client> {
    static CLIENT: Mutex<Option<reqwest::Client>> = Mutex::new(None);
    let mut client = CLIENT.lock();
    if let Some(client) = &*client {
        return Ok(client.clone());
    }
    choose_cryptography();
    Ok(client.insert(reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).build()?).clone())
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but it is what the rest of the process uses")]
fn choose_cryptography() {
    // It fails only if there is one already.
    let _ = rustls::crypto::ring::default_provider().install_default();
}

fn builder(bucket: &str) -> AmazonS3Builder {
    choose_cryptography();
    let retries = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
    AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retries).with_http_connector(proof::Connector)
}
