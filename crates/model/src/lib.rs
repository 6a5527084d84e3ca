//! The vocabulary that every other crate shares. Nothing here touches a socket or a clock.

mod archive_settings;
pub mod batch;
pub mod bits;
mod byte_size;
pub mod call;
pub mod catalog;
pub mod clock;
pub mod codec;
mod collation;
pub mod config;
pub mod copying;
pub mod dictionary;
pub mod directory;
mod disk_space;
pub mod distribution;
mod error;
mod format;
pub mod hex;
mod ids;
mod lock;
pub mod masks;
mod notice;
pub mod numeric;
pub mod oids;
mod released_rules;
mod rules;
pub mod scattering;
pub mod scram;
pub mod simd;
mod snapshot;
pub mod statistics;
pub mod strings;
pub mod tid;
mod types;
pub mod units;
mod value;
pub mod version;
pub mod vocabulary;
pub mod xxh3;

pub use batch::Batch;
pub use byte_size::ByteSize;
pub use collation::{Collation, IcuLocale};
pub use disk_space::{Claim, DiskSpace, KEPT_FOR_LOGS_BYTES};
pub use error::{Position, Result, Retry, SqlError, SqlState, Subject};
pub use ids::*;
pub use lock::{LockMode, Lockable};
pub use notice::{Notice, Severity};
pub use numeric::Numeric;
pub use oids::Element;
pub use rules::{Rule, RuleSet, Rules};
pub use snapshot::{OwnWrites, PastReads, SegmentStamp, Since};
pub use types::{Layout, Registry, RowShape, Type};
pub use value::{Interval, Value};

/// PostgreSQL cuts a name to this length.
pub const MAX_NAME_BYTES: usize = 63;
