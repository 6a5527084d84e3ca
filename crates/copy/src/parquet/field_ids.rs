//! Finds an Iceberg table's field among those of a file, or of a struct in it.

use model::{Result, SqlError};
use plan::IcebergField;

/// `stored` has the id, if any, and the name of each. `None` if the field is newer than the file.
pub fn position_of<'a>(
    wanted: &IcebergField,
    mut stored: impl Iterator<Item = (Option<i64>, &'a str)> + Clone,
) -> Result<Option<usize>> {
    if stored.clone().any(|(id, _)| id.is_some()) {
        return Ok(stored.position(|(id, _)| id == Some(wanted.id)));
    }
    let Some(aliases) = &wanted.aliases else {
        return Err(SqlError::unsupported("a file without field ids, in an Iceberg table without a name mapping,")
            .hint("Set the table's property schema.name-mapping.default."));
    };
    Ok(stored.position(|(_, name)| aliases.iter().any(|alias| alias == name)))
}
