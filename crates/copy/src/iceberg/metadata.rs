//! The parts of a table's `metadata.json` that decide its rows.

use std::collections::HashMap;

use model::{Result, SqlError, Type};
use plan::IcebergField;
use serde::Deserialize;

use super::types::Kind;

const MAX_FORMAT_VERSION: u32 = 3;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Metadata {
    format_version: u32,
    pub location: String,
    #[serde(default)]
    schemas: Vec<Schema>,
    current_schema_id: Option<i64>,
    /// Version 1 may have only this, and `partition_spec`.
    schema: Option<Schema>,
    #[serde(default)]
    partition_specs: Vec<Spec>,
    partition_spec: Option<Vec<PartitionField>>,
    current_snapshot_id: Option<i64>,
    #[serde(default, deserialize_with = "or_default")]
    snapshots: Vec<Snapshot>,
    #[serde(default, deserialize_with = "or_default")]
    properties: Properties,
}

#[derive(Default, Deserialize)]
struct Properties {
    #[serde(rename = "schema.name-mapping.default")]
    name_mapping: Option<String>,
    #[serde(rename = "encryption.key-id")]
    encryption_key: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Schema {
    schema_id: Option<i64>,
    fields: Vec<Field>,
}

#[derive(Clone, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Field {
    pub id: i64,
    pub name: String,
    #[serde(rename = "type")]
    ty: FieldType,
    initial_default: Option<serde_json::Value>,
}

#[derive(Clone, Deserialize)]
#[serde(untagged, rename_all_fields = "kebab-case")]
enum FieldType {
    Primitive(String),
    Struct { fields: Vec<Field> },
    List { element_id: i64, element: Box<FieldType> },
    Map { key_id: i64, key: Box<FieldType>, value_id: i64, value: Box<FieldType> },
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Spec {
    spec_id: i64,
    fields: Vec<PartitionField>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct PartitionField {
    /// A transform of several columns has none.
    pub source_id: Option<i64>,
    pub transform: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Snapshot {
    snapshot_id: i64,
    manifest_list: Option<String>,
    key_id: Option<String>,
    summary: Option<HashMap<String, serde_json::Value>>,
}

/// An entry of the name mapping, which gives ids to the columns of files that have none.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct MappedField {
    field_id: Option<i64>,
    names: Vec<String>,
    #[serde(default)]
    fields: Vec<MappedField>,
}

/// Some writers spell an empty map or list as null.
fn or_default<'de, T: Default + Deserialize<'de>, D: serde::Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}

fn invalid(what: &str) -> SqlError {
    crate::bad_format(format!("the Iceberg table's metadata lacks {what}"))
}

impl Metadata {
    /// A table may have any number of snapshots, and nothing would pay for keeping them.
    pub fn without_history(mut self) -> Self {
        self.snapshots.retain(|snapshot| Some(snapshot.snapshot_id) == self.current_snapshot_id);
        self.snapshots.shrink_to_fit();
        self
    }

    /// `None` if the table has no snapshot, and so no rows.
    pub fn manifest_list(&self) -> Result<Option<&str>> {
        if !(1..=MAX_FORMAT_VERSION).contains(&self.format_version) {
            return Err(SqlError::unsupported(format!("Iceberg's format version {}", self.format_version)));
        }
        let Some(id) = self.current_snapshot_id.filter(|id| *id != -1) else { return Ok(None) };
        let snapshot = self.snapshots.iter().find(|it| it.snapshot_id == id).ok_or_else(|| invalid("its snapshot"))?;
        if snapshot.key_id.is_some() || self.properties.encryption_key.is_some() {
            return Err(SqlError::unsupported("an encrypted Iceberg table"));
        }
        let list = snapshot.manifest_list.as_deref();
        list.map(Some).ok_or_else(|| SqlError::unsupported("an Iceberg snapshot without a manifest list"))
    }

    /// How many data files and delete files the current snapshot says that it has.
    pub fn total_files(&self) -> [Option<i64>; 2] {
        let snapshot = self.snapshots.iter().find(|it| Some(it.snapshot_id) == self.current_snapshot_id);
        let total = |name| snapshot?.summary.as_ref()?.get(name)?.as_str()?.parse().ok();
        ["total-data-files", "total-delete-files"].map(total)
    }

    /// Whether files that other programs wrote may have been taken in as they were.
    pub fn has_name_mapping(&self) -> bool {
        self.properties.name_mapping.is_some()
    }

    pub fn columns(&self) -> Result<&[Field]> {
        let current = self.schemas.iter().find(|it| it.schema_id.is_some() && it.schema_id == self.current_schema_id);
        Ok(&current.or(self.schema.as_ref()).ok_or_else(|| invalid("its current schema"))?.fields)
    }

    /// A column as it is now, or else as it last was.
    pub fn column(&self, id: i64) -> Option<&Field> {
        let earlier = self.schemas.iter().rev().flat_map(|schema| &schema.fields);
        self.columns().ok()?.iter().chain(earlier).find(|field| field.id == id)
    }

    pub fn spec(&self, id: i64) -> Result<&[PartitionField]> {
        let listed = self.partition_specs.iter().find(|spec| spec.spec_id == id).map(|spec| &spec.fields[..]);
        let only = self.partition_spec.as_deref().filter(|_| self.partition_specs.is_empty());
        listed.or(only).ok_or_else(|| invalid(&format!("partition spec {id}")))
    }

    /// What a segment needs in order to find a column in a file.
    pub fn describe(&self, column: &Field) -> Result<IcebergField> {
        let mapping = self.properties.name_mapping.as_deref().map(serde_json::from_str::<Vec<MappedField>>);
        column.describe(mapping.transpose().map_err(|_| invalid("a valid name mapping"))?.as_deref(), true)
    }
}

impl Field {
    /// `None` unless its values can be compared and spelt.
    pub fn kind(&self) -> Option<Kind> {
        if let FieldType::Primitive(name) = &self.ty { Kind::named(name) } else { None }
    }

    fn sql_type(&self) -> Option<Type> {
        match &self.ty {
            FieldType::Primitive(name) if name == "timestamp_ns" => Some(Type::Timestamp),
            FieldType::Primitive(name) if name == "timestamptz_ns" => Some(Type::TimestampTz),
            _ => self.kind().map(Kind::sql_type),
        }
    }

    fn children(&self) -> Vec<Field> {
        let part =
            |id: &i64, ty: &FieldType| Field { id: *id, name: String::new(), ty: ty.clone(), initial_default: None };
        match &self.ty {
            FieldType::Primitive(_) => Vec::new(),
            FieldType::Struct { fields } => fields.clone(),
            FieldType::List { element_id, element } => vec![part(element_id, element)],
            FieldType::Map { key_id, key, value_id, value } => vec![part(key_id, key), part(value_id, value)],
        }
    }

    /// `mapping` has the entries of its own level.
    fn describe(&self, mapping: Option<&[MappedField]>, is_column: bool) -> Result<IcebergField> {
        if let FieldType::Primitive(name) = &self.ty
            && self.kind().is_none()
            && !matches!(name.as_str(), "timestamp_ns" | "timestamptz_ns" | "unknown")
        {
            return Err(SqlError::unsupported(format!("Iceberg's type {name}")));
        }
        let default = match (&self.initial_default, self.kind().filter(|_| is_column)) {
            (None, _) => None,
            (Some(serde_json::Value::String(hex)), Some(Kind::Binary)) => Some(format!("\\x{hex}")),
            (Some(serde_json::Value::String(text)), Some(_)) => Some(text.clone()),
            (Some(number_or_truth), Some(_)) => Some(number_or_truth.to_string()),
            (Some(_), None) => {
                return Err(SqlError::unsupported(format!("the initial default of Iceberg's field \"{}\"", self.name)));
            }
        };
        let own = mapping.map(|entries| entries.iter().find(|entry| entry.field_id == Some(self.id)));
        let inner = own.map(|entry| entry.map_or(&[][..], |entry| &entry.fields));
        Ok(IcebergField {
            id: self.id,
            name: self.name.clone(),
            aliases: own.map(|entry| entry.map(|entry| entry.names.clone()).unwrap_or_default()),
            default,
            ty: self.sql_type(),
            children: self.children().iter().map(|child| child.describe(inner, false)).collect::<Result<_>>()?,
        })
    }
}
