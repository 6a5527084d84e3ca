//! Rows as values, each held as one string of bytes.
//!
//! Only the binder knows the fields of a [`Type::Record`], so a value begins with a heading that gives their types and names.
//! The fields follow, each as an [array](crate::array) of one element. No record is ever stored.

use model::oids::ANY_ENUM;
use model::version::{self, FormatVersion};
use model::{ObjectId, Result, RowShape, Type, Value};

use crate::Expr;
use crate::array::{self, Elements};
use crate::vector::cell::Cell;

/// As a parameter: a record of any shape.
pub(crate) const ANY_RECORD: Type = Type::Record(RowShape::ANY);

/// Stands before the entry of a field that has a user's type. The oid by which clients know that type follows, and then
/// its enum's, or zero. No type has this oid. It is written from cluster version 7.
const USER_TYPE: u16 = ANY_ENUM + 2;

/// The number of bytes that follow, and then each field's oid, its name and a zero. The types have no modifiers, and
/// each comes with its domain.
pub fn record_heading<'a>(fields: impl IntoIterator<Item = (&'a str, Type, Option<ObjectId>)>) -> Expr {
    let mut entries = Vec::new();
    for (name, ty, domain) in fields {
        if domain.or(ty.enum_id()).is_some() && version::allows(FormatVersion::V7) {
            entries.extend(USER_TYPE.to_be_bytes());
            entries.extend(domain.map_or(ty.oid(), |id| id.0).to_be_bytes());
            entries.extend(ty.enum_id().map_or(0, |id| id.0).to_be_bytes());
        }
        let oid = ty.enum_id().map_or(ty.oid() as u16, |_| ANY_ENUM + u16::from(ty.element().is_some()));
        entries.extend(oid.to_be_bytes());
        entries.extend(name.bytes().chain([0]));
    }
    Expr::Literal(Value::Bytes([&(entries.len() as u32).to_be_bytes()[..], &entries].concat()), Type::Bytea)
}

pub(crate) struct Field<'a> {
    pub name: &'a [u8],
    pub ty: Type,
    /// That of its domain, if it has one.
    pub oid: u32,
    pub element: &'a [u8],
}

impl<'a> Field<'a> {
    pub fn cell(&self) -> Cell<'a> {
        array::cell(self.element, self.ty)
    }

    pub fn is_null(&self) -> bool {
        array::is_null(self.element)
    }
}

pub(crate) fn fields(record: &[u8]) -> impl Iterator<Item = Field<'_>> {
    let parts =
        record.split_first_chunk().and_then(|(size, rest)| rest.split_at_checked(u32::from_be_bytes(*size) as usize));
    let (mut heading, mut values) = parts.unwrap_or_default();
    std::iter::from_fn(move || {
        let mut declared = None;
        let mut any_enum = Type::Enum(ObjectId(ANY_ENUM.into()));
        if let Some(rest) = heading.strip_prefix(&USER_TYPE.to_be_bytes()) {
            let (oid, rest) = rest.split_first_chunk()?;
            let (enum_id, rest) = rest.split_first_chunk()?;
            declared = Some(u32::from_be_bytes(*oid));
            any_enum = Type::Enum(ObjectId(u32::from_be_bytes(*enum_id)));
            heading = rest;
        }
        let (oid, rest) = heading.split_first_chunk()?;
        let name = &rest[..memchr::memchr(0, rest)?];
        heading = &rest[name.len() + 1..];
        let ty = match u16::from_be_bytes(*oid) {
            ANY_ENUM => any_enum,
            oid if oid == ANY_ENUM + 1 => any_enum.array()?,
            oid => Type::from_oid(oid.into())?,
        };
        let element = Elements::like(values, ty).next()?;
        values = &values[element.len()..];
        Some(Field { name, ty, oid: declared.unwrap_or(ty.oid()), element })
    })
}

pub fn record_values(record: &[u8]) -> Result<Vec<(Value, Type)>> {
    fields(record).map(|field| Ok((field.cell().into_value(field.ty)?, field.ty))).collect()
}

/// As in PostgreSQL, that a field has no equality is found only when records are compared.
pub(crate) fn check_comparable(record: &[u8]) -> Result<()> {
    match fields(record).find(|field| matches!(field.ty.element().unwrap_or(field.ty), Type::Json | Type::Void)) {
        Some(Field { ty, .. }) => fail!(UNDEFINED_FUNCTION, "could not identify an equality operator for type {ty}"),
        None => Ok(()),
    }
}
