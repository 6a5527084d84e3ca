//! SQL's types, and the few physical layouts that hold them.
//!
//! Plans carry a [`Type`] for every column, so an Arrow array is only a container: a date is an `Int32Array`,
//! and `numeric(9,2)` is an `Int64Array` of cents. Operators, files and the wire know layouts and no types.

use std::fmt;

use arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, IntervalUnit};

use crate::{Element, ObjectId};

/// Shown with its id in place of a type's name, by whatever has no catalog, until a catalog supplies the name.
pub const TYPE_PLACEHOLDER: &str = "type#";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    /// A quoted literal, NULL or parameter that has not met its context yet. No finished plan holds one.
    Unknown,
    Bool,
    Int2,
    Int4,
    Int8,
    Float4,
    Float8,
    /// A `numeric` whose values all have one scale: declared `numeric(p,s)`, or derived by exact arithmetic.
    /// Every value is below `10^precision` units, which lets most arithmetic skip its overflow check.
    Decimal {
        precision: u8,
        scale: u8,
    },
    /// A `numeric` whose values each have their own scale, such as a quotient.
    Numeric,
    Text,
    Varchar(Option<u32>),
    /// With a length, it is held without its trailing blanks, which come back on output. Without one it holds them,
    /// so its bits do not compare as its values do, and the binder compares, groups and sorts it as `text`.
    Char(Option<u32>),
    /// Days since 1970-01-01.
    Date,
    /// Microseconds since midnight.
    Time,
    /// Microseconds since 1970-01-01 00:00.
    Timestamp,
    /// Microseconds since 1970-01-01 00:00 UTC.
    TimestampTz,
    Interval,
    Uuid,
    Bytea,
    /// An unsigned number of 32 bits, by which the system relations know an object.
    Oid,
    /// Text of at most 63 bytes.
    Name,
    /// `"char"`: text of at most one character.
    InternalChar,
    /// Text that has been checked. It has no order and no equality.
    Json,
    /// Held as the text that PostgreSQL shows for it. That keeps a number's places, so its bits do not compare as its values do.
    Jsonb,
    /// A row as a value. It is never stored, and its bits do not compare as its values do.
    Record(RowShape),
    /// What a function gives that is called only for its effect: empty text.
    Void,
    /// An oid that shows as a name, such as `regclass`.
    Reg(Registry),
    /// Of one dimension, with subscripts from 1.
    Array(Element),
    /// Arrays of `smallint` and of `oid`, with subscripts from 0.
    Int2Vector,
    OidVector,
    /// A record of release 0.1: an array's element `x` and its place `n`, as `information_schema._pg_expandarray` gives them.
    Numbered(Element),
    /// What a cast to an array makes of an `int2vector` or `oidvector`: to a client an array, but with subscripts from 0.
    ZeroBasedArray(Element),
    /// A transaction id of 32 bits. Ledgerline gives out none, so the catalogs show only zero, which means "none".
    Xid,
    /// A transaction id, as `pg_current_xact_id` gives it.
    Xid8,
    /// The name of a stored row, held as the bytes of a [`crate::tid::Tid`].
    Tid,
    /// One grantee's privileges, held as the text that shows them, such as `analysts=r/loader`.
    AclItem,
    /// `pg_node_tree`: a stored expression, held as SQL text.
    NodeTree,
    /// One of a user's enums. A value is its [label](crate::catalog::Label)'s key, a zero, and its text.
    Enum(ObjectId),
    /// `anyarray` as the type of a catalog's column: an array whose type varies by row, held as its text.
    AnyArray,
}

/// Stands for the names and types of a record's fields. The binder numbers those that a statement has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RowShape {
    pub number: i32,
}

impl RowShape {
    /// For a function's parameter, and for a NULL.
    pub const ANY: RowShape = RowShape { number: -1 };
}

/// What an oid may stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Registry {
    Class,
    Type,
    Proc,
    Procedure,
    Namespace,
    Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Layout {
    Bool,
    I16,
    I32,
    I64,
    /// A `Decimal128Array` with Arrow's default precision and scale, which mean nothing here.
    I128,
    F32,
    F64,
    /// A [column](crate::numeric::column) of [`crate::Numeric`]s. Its bytes do not compare as its values do.
    Numeric,
    /// An `IntervalMonthDayNanoArray` of packed [`crate::Interval`]s. Its bits do not compare as its values do.
    Interval,
    /// A `StringArray` or a [`crate::dictionary::TextDictionary`]; one column may switch from batch to batch.
    Text,
    /// A `BinaryArray`.
    Bytes,
}

impl Type {
    pub const MAX_PRECISION: u8 = crate::numeric::SHORT_DIGITS;
    /// The widest decimal that is held in 64 bits.
    pub const NARROW_PRECISION: u8 = 18;

    pub fn layout(self) -> Layout {
        match self {
            Type::Bool => Layout::Bool,
            Type::Int2 => Layout::I16,
            Type::Int4 | Type::Date => Layout::I32,
            Type::Int8 | Type::Oid | Type::Time | Type::Timestamp | Type::TimestampTz => Layout::I64,
            Type::Decimal { precision, .. } if precision <= Self::NARROW_PRECISION => Layout::I64,
            Type::Decimal { .. } => Layout::I128,
            Type::Float4 => Layout::F32,
            Type::Float8 => Layout::F64,
            Type::Numeric => Layout::Numeric,
            Type::Interval => Layout::Interval,
            Type::Unknown | Type::Text | Type::Varchar(_) | Type::Char(_) => Layout::Text,
            Type::Name | Type::InternalChar | Type::Json | Type::Jsonb | Type::Void => Layout::Text,
            Type::Xid | Type::Xid8 => Layout::I64,
            Type::AclItem | Type::NodeTree | Type::AnyArray => Layout::Text,
            Type::Uuid | Type::Bytea | Type::Tid | Type::Reg(_) | Type::Enum(_) => Layout::Bytes,
            Type::Array(_) | Type::Int2Vector | Type::OidVector | Type::Numbered(_) => Layout::Bytes,
            Type::ZeroBasedArray(_) | Type::Record(_) => Layout::Bytes,
        }
    }

    /// Whether its values have a collation.
    pub fn is_collatable(self) -> bool {
        matches!(
            self.element().unwrap_or(self),
            Type::Unknown | Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name
        )
    }

    pub fn is_string(self) -> bool {
        matches!(self, Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name | Type::InternalChar)
    }

    /// The type of the elements, if this is any kind of array.
    pub fn element(self) -> Option<Type> {
        match self {
            Type::Array(element) | Type::ZeroBasedArray(element) => Some(element.ty()),
            Type::Int2Vector => Some(Type::Int2),
            Type::OidVector => Some(Type::Oid),
            _ => None,
        }
    }

    /// The subscript of an array's first element.
    pub fn lower_bound(self) -> i64 {
        if matches!(self, Type::Int2Vector | Type::OidVector | Type::ZeroBasedArray(_)) { 0 } else { 1 }
    }

    /// The form of this type that holds a value of type `source` without moving its subscripts.
    #[must_use]
    pub fn with_subscripts_of(self, source: Type) -> Type {
        match self {
            Type::Array(element) | Type::ZeroBasedArray(element) if source.lower_bound() == 0 => {
                Type::ZeroBasedArray(element)
            }
            Type::ZeroBasedArray(element) => Type::Array(element),
            other => other,
        }
    }

    /// The enum that it is, or is an array of.
    pub fn enum_id(self) -> Option<ObjectId> {
        if let Type::Enum(id) = self.element().unwrap_or(self) { Some(id) } else { None }
    }

    /// Whether it is a record, or an array of them.
    pub fn has_records(self) -> bool {
        matches!(self.element().unwrap_or(self), Type::Record(_))
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    /// Whether values are exact numbers. These all hash alike when they are equal.
    pub fn is_exact_number(self) -> bool {
        self.is_integer() || matches!(self, Type::Decimal { .. } | Type::Numeric)
    }
}

impl Layout {
    pub fn data_type(self) -> DataType {
        match self {
            Layout::Bool => DataType::Boolean,
            Layout::I16 => DataType::Int16,
            Layout::I32 => DataType::Int32,
            Layout::I64 => DataType::Int64,
            Layout::I128 => Decimal128Type::DATA_TYPE,
            Layout::F32 => DataType::Float32,
            Layout::F64 => DataType::Float64,
            Layout::Numeric => crate::numeric::column::data_type(),
            Layout::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Layout::Text => DataType::Utf8,
            Layout::Bytes => DataType::Binary,
        }
    }

    pub fn of(array: &dyn arrow::array::Array) -> Layout {
        match array.data_type() {
            DataType::Boolean => Layout::Bool,
            DataType::Int16 => Layout::I16,
            DataType::Int32 => Layout::I32,
            DataType::Int64 => Layout::I64,
            DataType::Decimal128(..) => Layout::I128,
            DataType::Float32 => Layout::F32,
            DataType::Float64 => Layout::F64,
            DataType::Struct(_) => Layout::Numeric,
            DataType::Interval(_) => Layout::Interval,
            DataType::Utf8 | DataType::Dictionary(..) => Layout::Text,
            DataType::Binary => Layout::Bytes,
            other => unreachable!("no Ledgerline type is held as {other}"),
        }
    }

    /// The bytes that one value takes, if that is a fixed whole number.
    pub fn width(self) -> Option<usize> {
        if self == Layout::Numeric { None } else { self.data_type().primitive_width() }
    }

    /// The same, or for a numeric the most that a short one takes.
    pub fn usual_width(self) -> Option<usize> {
        if self == Layout::Numeric { Some(crate::Numeric::PACKED_BYTES) } else { self.width() }
    }
}

/// The name that PostgreSQL's messages use.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Type::Unknown => "unknown",
            Type::Bool => "boolean",
            Type::Int2 => "smallint",
            Type::Int4 => "integer",
            Type::Int8 => "bigint",
            Type::Float4 => "real",
            Type::Float8 => "double precision",
            Type::Decimal { .. } | Type::Numeric => "numeric",
            Type::Text => "text",
            Type::Varchar(_) => "character varying",
            Type::Char(_) => "character",
            Type::Date => "date",
            Type::Time => "time without time zone",
            Type::Timestamp => "timestamp without time zone",
            Type::TimestampTz => "timestamp with time zone",
            Type::Interval => "interval",
            Type::Uuid => "uuid",
            Type::Bytea => "bytea",
            Type::Oid => "oid",
            Type::Name => "name",
            Type::InternalChar => "\"char\"",
            Type::Json => "json",
            Type::Jsonb => "jsonb",
            Type::Void => "void",
            Type::Reg(Registry::Class) => "regclass",
            Type::Reg(Registry::Type) => "regtype",
            Type::Reg(Registry::Proc) => "regproc",
            Type::Reg(Registry::Procedure) => "regprocedure",
            Type::Reg(Registry::Namespace) => "regnamespace",
            Type::Reg(Registry::Role) => "regrole",
            Type::Array(element) | Type::ZeroBasedArray(element) => return write!(f, "{}[]", element.ty()),
            Type::Enum(id) => return write!(f, "{TYPE_PLACEHOLDER}{id}"),
            Type::Int2Vector => "int2vector",
            Type::OidVector => "oidvector",
            Type::Numbered(_) | Type::Record(_) => "record",
            Type::Xid => "xid",
            Type::Xid8 => "xid8",
            Type::Tid => "tid",
            Type::AclItem => "aclitem",
            Type::NodeTree => "pg_node_tree",
            Type::AnyArray => "anyarray",
        })
    }
}
