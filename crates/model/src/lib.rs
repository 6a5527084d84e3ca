//! The vocabulary that every other crate shares. Nothing here touches a socket or a clock.

pub mod batch;
pub mod bits;
mod byte_size;
pub mod call;
pub mod catalog;
pub mod codec;
pub mod config;
pub mod copying;
pub mod dictionary;
pub mod directory;
pub mod distribution;
mod error;
mod format;
mod ids;
mod lock;
pub mod oids;
mod released_rules;
mod rules;
pub mod scram;
mod snapshot;
pub mod statistics;
pub mod strings;
mod types;
mod value;
pub mod version;
pub mod vocabulary;

pub use batch::Batch;
pub use byte_size::ByteSize;
pub use error::{Result, Retry, SqlError, SqlState};
pub use ids::*;
pub use lock::LockMode;
pub use oids::Element;
pub use rules::{Rule, RuleSet, Rules};
pub use snapshot::{OwnWrites, SegmentStamp};
pub use types::{Layout, Registry, Type};
pub use value::{Interval, Numeric, Value};
