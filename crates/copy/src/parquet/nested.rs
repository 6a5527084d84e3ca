//! Turns structs, maps and lists into JSON. Each value inside is first read as the type that fits it, and is then
//! spelt as `to_json` would spell it. In an Iceberg table, a struct has the fields that the table now gives it.

use std::slice::Iter;

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType;
use expr::json::{List, strings};
use expr::{Column, ColumnId, Context, Evaluator, Format};
use model::{Batch, Result, SqlError, SqlState, Type};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use plan::IcebergField;

use super::convert::{self, Fault};
use super::leaves::{self, Leaf};
use super::{field_ids, field_values};

const MAX_DEPTH: usize = 32;

/// The values of one level of a column.
enum Values {
    /// Of a field that is newer than the file.
    Nulls,
    Scalars(StringArray),
    Structs(ArrayRef, Vec<(String, Values)>),
    /// With the position at which each begins, and then that at which the last ends.
    Lists(ArrayRef, Vec<usize>, Box<Values>),
    Maps(ArrayRef, Vec<usize>, Box<[Values; 2]>),
}

pub fn is_wanted(from: &DataType, to: Type) -> bool {
    from.is_nested() && matches!(to, Type::Json | Type::Jsonb)
}

/// Fails if some part of the type has no JSON. `depth` is the number of levels above it.
pub fn check(from: &DataType, leaves: &mut Iter<Leaf>, depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        let message = format!("the file's column is nested more than {MAX_DEPTH} levels deep");
        return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
    }
    match from {
        DataType::Struct(fields) => fields.iter().try_for_each(|field| check(field.data_type(), leaves, depth + 1)),
        DataType::List(inner) | DataType::Map(inner, _) => check(inner.data_type(), leaves, depth + 1),
        scalar => leaves::next(leaves).and_then(|leaf| convert::check(scalar, natural_type(scalar, leaf), leaf)),
    }
}

fn natural_type(scalar: &DataType, leaf: Leaf) -> Type {
    match scalar {
        _ if let Some(meant) = leaf.meant => meant,
        DataType::Boolean => Type::Bool,
        DataType::Float16 | DataType::Float32 => Type::Float4,
        DataType::Float64 => Type::Float8,
        DataType::UInt64 | DataType::Decimal128(..) | DataType::Decimal256(..) => Type::Numeric,
        DataType::Date32 => Type::Date,
        DataType::Time32(_) | DataType::Time64(_) => Type::Time,
        DataType::Timestamp(_, None) => Type::Timestamp,
        DataType::Timestamp(..) => Type::TimestampTz,
        DataType::BinaryView | DataType::FixedSizeBinary(_) => Type::Bytea,
        _ if scalar.is_integer() => Type::Int8,
        _ => Type::Text,
    }
}

/// The types have passed [`check`].
pub fn convert(
    array: &ArrayRef,
    to: Type,
    shape: Option<&IcebergField>,
    leaves: &[Leaf],
    context: &Context,
    fault: &mut Fault,
) -> Result<ArrayRef> {
    // What is stored must not depend on who loads it.
    let in_utc = Context { time_zone: "UTC".to_owned(), ..context.clone() };
    let values = Values::new(array, shape, &mut leaves.iter(), &in_utc, fault)?;
    let spell = |row| {
        let mut text = Vec::new();
        array.is_valid(row).then(|| values.write(row, &mut text).map(|()| text)).transpose()
    };
    let texts = (0..array.len()).map(spell).collect::<Result<Vec<_>>>()?;
    convert::strings(texts.iter().map(Option::as_deref), to, Format::Text, context, fault)
}

impl Values {
    fn new(
        array: &ArrayRef,
        shape: Option<&IcebergField>,
        leaves: &mut Iter<Leaf>,
        context: &Context,
        fault: &mut Fault,
    ) -> Result<Self> {
        if let Some(structs) = array.as_struct_opt() {
            // A required field has a filler where its struct is null.
            let fault = &mut |row, error| {
                if structs.is_valid(row) {
                    fault(row, error);
                }
            };
            let stored = structs.fields().iter().map(|field| {
                (field.metadata().get(PARQUET_FIELD_ID_META_KEY).and_then(|id| id.parse().ok()), field.name().as_str())
            });
            let wanted = shape.map_or(&[][..], |shape| &shape.children);
            let places = wanted.iter().map(|field| field_ids::position_of(field, stored.clone()));
            let places = places.collect::<Result<Vec<_>>>()?;
            let mut fields = Vec::from_iter(wanted.iter().map(|field| (field.name.clone(), Self::Nulls)));
            for (place, (name, values)) in structs.column_names().into_iter().zip(structs.columns()).enumerate() {
                match places.iter().position(|it| *it == Some(place)) {
                    Some(at) => fields[at].1 = Self::new(values, Some(&wanted[at]), leaves, context, fault)?,
                    None if shape.is_none() => {
                        fields.push((name.to_owned(), Self::new(values, None, leaves, context, fault)?))
                    }
                    // It has been dropped, and only its leaves are to be passed.
                    None => check(values.data_type(), leaves, 0)?,
                }
            }
            return Ok(Self::Structs(array.clone(), fields));
        }
        if let Some((starts, elements)) = convert::elements_of(array) {
            let mut in_row = |position, error| fault(convert::row_of_element(&starts, position), error);
            let part = |position: usize| shape.and_then(|shape| shape.children.get(position));
            let mut inner = |array: &ArrayRef, position| Self::new(array, part(position), leaves, context, &mut in_row);
            if array.as_map_opt().is_some() {
                let entries = elements.as_struct();
                let pairs = Box::new([inner(entries.column(0), 0)?, inner(entries.column(1), 1)?]);
                return Ok(Self::Maps(array.clone(), starts, pairs));
            }
            let elements = Box::new(inner(&elements, 0)?);
            return Ok(Self::Lists(array.clone(), starts, elements));
        }
        let leaf = leaves::next(leaves)?;
        let array = &field_values::promote(array, shape)?;
        // A file may not say that its bytes are a string or a UUID, nor whether its INT96 is an instant.
        let of_table = shape.and_then(|shape| shape.ty).filter(|ty| {
            matches!(ty, Type::Text | Type::Uuid | Type::Timestamp)
                && convert::check(array.data_type(), *ty, leaf).is_ok()
        });
        let column = Column { id: ColumnId(0), ty: of_table.unwrap_or_else(|| natural_type(array.data_type(), leaf)) };
        let scalars = Batch::new(vec![convert::convert(array, column.ty, leaf, context, fault)?], array.len());
        let to_json = Evaluator::new(&expr::call("to_json", vec![column.into()])?, &[column.id], context)?;
        Ok(Self::Scalars(model::batch::flatten(&to_json.evaluate(&scalars)?)?.as_string().clone()))
    }

    fn write(&self, row: usize, out: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::Scalars(texts) if texts.is_valid(row) => out.extend_from_slice(texts.value(row).as_bytes()),
            Self::Structs(array, fields) if array.is_valid(row) => {
                let mut members = List::open("{", ",", out);
                fields.iter().try_for_each(|(name, field)| field.write_member(name.as_bytes(), row, members.item()))?;
                members.close("}")?;
            }
            Self::Lists(array, starts, elements) if array.is_valid(row) => {
                let mut list = List::open("[", ",", out);
                (starts[row]..starts[row + 1]).try_for_each(|element| elements.write(element, list.item()))?;
                list.close("]")?;
            }
            Self::Maps(array, starts, pairs) if array.is_valid(row) => {
                let [keys, values] = &**pairs;
                let mut members = List::open("{", ",", out);
                for entry in starts[row]..starts[row + 1] {
                    let mut key = Vec::new();
                    keys.write(entry, &mut key)?;
                    let key = expr::json::Node::new(&key).text()?.unwrap_or_default();
                    values.write_member(&key, entry, members.item())?;
                }
                members.close("}")?;
            }
            _ => out.extend_from_slice(b"null"),
        }
        Ok(())
    }

    fn write_member(&self, key: &[u8], row: usize, out: &mut Vec<u8>) -> Result<()> {
        strings::quote(key, out)?;
        out.push(b':');
        self.write(row, out)
    }
}
