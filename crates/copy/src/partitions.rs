//! Finds the rows for which the table has no partition, while their lines are still known.

use expr::{Context, Format, ValueWriter};
use model::catalog::PartitionIndex;
use model::{Batch, Result, SqlError, SqlState, Type, Value};
use plan::logical::CopyIn;

pub(crate) struct PartitionCheck {
    table: String,
    index: PartitionIndex,
    /// The positions of the key's columns among those that are read.
    key: Vec<usize>,
    types: Vec<Type>,
    context: Context,
}

impl PartitionCheck {
    pub fn new(copy: &CopyIn, context: &Context) -> Result<Option<Self>> {
        let Some(partitions) = &copy.partitions else { return Ok(None) };
        Ok(Some(Self {
            table: copy.table_name.clone(),
            index: PartitionIndex::new(&partitions.partitioning)?,
            key: partitions.key.clone(),
            types: partitions.key.iter().map(|&position| copy.columns[position].0.ty).collect(),
            context: context.clone(),
        }))
    }

    /// The rows that belong in no partition, each with its error.
    pub fn strays(&self, batch: &Batch) -> impl Iterator<Item = Result<(usize, SqlError)>> {
        let keys = batch.project(&self.key);
        let mut values = Vec::new();
        (0..keys.rows()).filter_map(move |row| {
            values.clear();
            values.extend(keys.columns().iter().map(|column| Value::from_array(column, row)));
            let explain = || Ok((row, no_partition(&self.table, &keys.slice(row, 1), &self.types, &self.context)?));
            self.index.find(&values).is_none().then(explain)
        })
    }
}

/// The error for the one row of `key`.
pub fn no_partition(table: &str, key: &Batch, types: &[Type], context: &Context) -> Result<SqlError> {
    const MAX_BYTES: usize = 200;
    let mut values = Vec::new();
    for (array, &ty) in key.flatten()?.columns().iter().zip(types) {
        let mut text = Vec::new();
        let has_value = ValueWriter::new(array, ty, Format::Text, context)?.write(0, &mut text);
        text.truncate(MAX_BYTES);
        values.push(if has_value { String::from_utf8_lossy(&text).into_owned() } else { "null".to_owned() });
    }
    let message = format!("no partition of relation \"{table}\" found for row");
    Ok(SqlError::new(SqlState::CHECK_VIOLATION, message)
        .table("", table)
        .detail(format!("Partition key of the failing row contains ({}).", values.join(", "))))
}
