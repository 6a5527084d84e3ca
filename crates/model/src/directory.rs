//! Tells a running process where the others are, as hosts are added and coordinators move.
//!
//! Invariant: a directory never goes back to an older layout.

use std::sync::{Arc, PoisonError, RwLock};

use crate::config::ClusterConfig;

/// The configuration as amended by the latest layout that this process knows. Clones share it.
#[derive(Clone)]
pub struct Directory(Arc<RwLock<Arc<ClusterConfig>>>);

impl Directory {
    pub fn new(config: Arc<ClusterConfig>) -> Directory {
        Directory(Arc::new(RwLock::new(config)))
    }

    pub fn current(&self) -> Arc<ClusterConfig> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Does nothing unless `config` comes from a later layout than the current one.
    pub fn update(&self, config: ClusterConfig) {
        let mut current = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if config.layout_version() > current.layout_version() {
            *current = Arc::new(config);
        }
    }
}
