//! The keys that a partition has from its table.
//!
//! Only the table stores them. A partition's comment on one needs a name and an oid to show, so those are derived.

use model::ObjectId;
use model::catalog::{Catalog, Index};

use super::derived_name;
use super::keys::column_names;

/// They have the ids that they have in the table, and the names that PostgreSQL would give them in the partition.
pub fn inherited_keys(catalog: &Catalog, partition: ObjectId) -> Vec<Index> {
    let Some((partition, table)) = catalog.partition(partition).zip(catalog.root_table(partition)) else {
        return Vec::new();
    };
    let mut keys = Vec::<Index>::new();
    for key in table.keys() {
        let is_taken = |name: &str| {
            keys.iter().any(|key| key.name == name) || partition.checks.iter().any(|check| check.name == name)
        };
        let name = match key.is_primary() {
            true => derived_name(&partition.name.name, &[], "pkey", is_taken),
            false => derived_name(&partition.name.name, &column_names(table, &key.columns), "key", is_taken),
        };
        keys.push(Index { name, ..key.clone() });
    }
    keys
}

/// The oid under which the catalogs show a partition's key. It is above all that are given out.
pub fn inherited_key_id(partition: ObjectId, key: ObjectId) -> ObjectId {
    /// 2³² divided by the golden ratio, which puts the partitions of different keys far apart.
    const SCATTER: u32 = 0x9e37_79b9;
    ObjectId(((key.0.wrapping_mul(SCATTER) >> 1) + partition.0) | 1 << 31)
}
