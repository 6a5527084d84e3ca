//! PostgreSQL's numbers for types, and the one integer, the modifier, in which it gives a length or a precision.

use crate::{FIRST_ID, LAST_ID, ObjectId, Registry, RowShape, Type};

/// A user's type has its object's id as its oid, and so has a relation's row type. That of their arrays is greater by this.
pub const ARRAY_OFFSET: u32 = LAST_ID + 1;
/// PostgreSQL's `anyenum`.
pub const ANY_ENUM: u16 = 3500;

/// A row of `pg_type`, for a type that is not an array.
pub struct KnownType {
    pub oid: u32,
    /// Zero if there are no arrays of it.
    pub array_oid: u32,
    pub name: &'static str,
    pub ty: Type,
}

const fn known(oid: u32, array_oid: u32, name: &'static str, ty: Type) -> KnownType {
    KnownType { oid, array_oid, name, ty }
}

pub const TYPES: &[KnownType] = &[
    known(16, 1000, "bool", Type::Bool),
    known(17, 1001, "bytea", Type::Bytea),
    known(18, 1002, "char", Type::InternalChar),
    known(19, 1003, "name", Type::Name),
    known(20, 1016, "int8", Type::Int8),
    known(21, 1005, "int2", Type::Int2),
    known(22, 0, "int2vector", Type::Int2Vector),
    known(23, 1007, "int4", Type::Int4),
    known(24, 1008, "regproc", Type::Reg(Registry::Proc)),
    known(25, 1009, "text", Type::Text),
    known(26, 1028, "oid", Type::Oid),
    known(27, 1010, "tid", Type::Tid),
    known(28, 1011, "xid", Type::Xid),
    known(30, 0, "oidvector", Type::OidVector),
    known(114, 199, "json", Type::Json),
    known(194, 0, "pg_node_tree", Type::NodeTree),
    known(700, 1021, "float4", Type::Float4),
    known(701, 1022, "float8", Type::Float8),
    known(705, 0, "unknown", Type::Unknown),
    known(1033, 1034, "aclitem", Type::AclItem),
    known(1042, 1014, "bpchar", Type::Char(None)),
    known(1043, 1015, "varchar", Type::Varchar(None)),
    known(1082, 1182, "date", Type::Date),
    known(1083, 1183, "time", Type::Time),
    known(1114, 1115, "timestamp", Type::Timestamp),
    known(1184, 1185, "timestamptz", Type::TimestampTz),
    known(1186, 1187, "interval", Type::Interval),
    known(1700, 1231, "numeric", Type::Numeric),
    known(2202, 2207, "regprocedure", Type::Reg(Registry::Procedure)),
    known(2205, 2210, "regclass", Type::Reg(Registry::Class)),
    known(2206, 2211, "regtype", Type::Reg(Registry::Type)),
    known(2249, 2287, "record", Type::Record(RowShape::ANY)),
    known(2277, 0, "anyarray", Type::AnyArray),
    known(2278, 0, "void", Type::Void),
    known(2950, 2951, "uuid", Type::Uuid),
    known(3802, 3807, "jsonb", Type::Jsonb),
    known(4089, 4090, "regnamespace", Type::Reg(Registry::Namespace)),
    known(4096, 4097, "regrole", Type::Reg(Registry::Role)),
    known(5069, 271, "xid8", Type::Xid8),
];

/// A modifier counts the four bytes with which PostgreSQL's own values begin.
const MODIFIER_BASE: i32 = 4;
const NO_MODIFIER: i32 = -1;

/// The type of an array's elements. It goes by its numbers so that a [`Type`] can hold it and still be `Copy`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Element {
    pub(crate) oid: u16,
    /// For a record, the number of its shape. For an enum, its id.
    pub(crate) modifier: i32,
}

impl Element {
    /// For a function's parameter.
    pub const ANY: Element = Element::plain(705);

    const fn plain(oid: u16) -> Self {
        Self { oid, modifier: NO_MODIFIER }
    }

    pub fn ty(self) -> Type {
        match Type::from_oid(self.oid.into()) {
            Some(Type::Record(_)) => Type::Record(RowShape { number: self.modifier }),
            None if self.oid == ANY_ENUM => Type::Enum(ObjectId(self.modifier as u32)),
            ty => ty.unwrap_or(Type::Unknown).with_modifier(self.modifier),
        }
    }
}

impl Type {
    pub const CHAR_ARRAY: Type = Type::Array(Element::plain(18));
    pub const NAME_ARRAY: Type = Type::Array(Element::plain(19));
    pub const INT2_ARRAY: Type = Type::Array(Element::plain(21));
    pub const INT4_ARRAY: Type = Type::Array(Element::plain(23));
    pub const TEXT_ARRAY: Type = Type::Array(Element::plain(25));
    pub const OID_ARRAY: Type = Type::Array(Element::plain(26));
    pub const JSON_ARRAY: Type = Type::Array(Element::plain(114));
    pub const JSONB_ARRAY: Type = Type::Array(Element::plain(3802));
    pub const BYTEA_ARRAY: Type = Type::Array(Element::plain(17));
    pub const FLOAT4_ARRAY: Type = Type::Array(Element::plain(700));
    pub const CLASS_ARRAY: Type = Type::Array(Element::plain(2205));
    pub const TYPE_ARRAY: Type = Type::Array(Element::plain(2206));
    pub const ACL: Type = Type::Array(Element::plain(1033));

    /// The type of arrays of this, if there is one.
    pub fn array(self) -> Option<Type> {
        if let Type::Enum(id) = self {
            return Some(Type::Array(Element { oid: ANY_ENUM, modifier: id.0 as i32 }));
        }
        let known = self.known().filter(|known| known.array_oid != 0)?;
        let modifier = match self {
            Type::Numbered(_) => return None,
            Type::Record(shape) => shape.number,
            _ => self.modifier(),
        };
        Some(Type::Array(Element { oid: known.oid as u16, modifier }))
    }

    fn known(self) -> Option<&'static KnownType> {
        let bare = match self {
            Type::Numbered(_) | Type::Record(_) => Type::Record(RowShape::ANY),
            _ => self.unconstrained(),
        };
        TYPES.iter().find(|known| known.ty == bare)
    }

    pub fn oid(self) -> u32 {
        match self {
            Type::Enum(id) => id.0,
            _ if let Some(id) = self.enum_id() => id.0.wrapping_add(ARRAY_OFFSET),
            Type::Array(element) | Type::ZeroBasedArray(element) => {
                element.ty().known().map_or(0, |known| known.array_oid)
            }
            _ => self.known().map_or(0, |known| known.oid),
        }
    }

    pub fn from_oid(oid: u32) -> Option<Type> {
        TYPES.iter().find_map(|known| match oid {
            _ if oid == known.oid => Some(known.ty),
            1.. if oid == known.array_oid => Some(Type::Array(Element::plain(known.oid as u16))),
            _ => None,
        })
    }

    /// The same, taking any oid that a user's object could have for an enum's. Only a catalog can tell whether it is.
    pub fn from_oid_or_enum(oid: u32) -> Option<Type> {
        let of_user = Some(Type::Enum(ObjectId(oid % ARRAY_OFFSET))).filter(|_| oid % ARRAY_OFFSET >= FIRST_ID);
        Type::from_oid(oid).or(match oid / ARRAY_OFFSET {
            0 => of_user,
            1 => of_user.and_then(Type::array),
            _ => None,
        })
    }

    pub fn modifier(self) -> i32 {
        match self {
            Type::Decimal { precision, scale } => (i32::from(precision) << 16 | i32::from(scale)) + MODIFIER_BASE,
            Type::Char(Some(length)) | Type::Varchar(Some(length)) => length as i32 + MODIFIER_BASE,
            Type::Array(element) | Type::ZeroBasedArray(element) => element.ty().modifier(),
            _ => NO_MODIFIER,
        }
    }

    #[must_use]
    pub fn with_modifier(self, modifier: i32) -> Type {
        let bits = (modifier >= MODIFIER_BASE).then(|| (modifier - MODIFIER_BASE) as u32);
        match (self, bits) {
            (Type::Decimal { .. } | Type::Numeric, Some(bits)) => {
                Type::Decimal { precision: (bits >> 16) as u8, scale: bits as u8 }
            }
            (Type::Decimal { .. }, None) => Type::Numeric,
            (Type::Varchar(_), length) => Type::Varchar(length),
            (Type::Char(_), length) => Type::Char(length),
            (Type::Array(element) | Type::ZeroBasedArray(element), _) => {
                element.ty().with_modifier(modifier).array().unwrap_or(self)
            }
            _ => self,
        }
    }

    /// The same type without its length, precision or scale.
    #[must_use]
    pub fn unconstrained(self) -> Type {
        self.with_modifier(NO_MODIFIER)
    }

    /// The bytes that PostgreSQL holds a value in, or -1 if that varies.
    pub fn size(self) -> i16 {
        match self {
            Type::Bool | Type::InternalChar => 1,
            Type::Oid | Type::Xid | Type::Reg(_) | Type::Void | Type::Enum(_) => 4,
            Type::Tid => 6,
            Type::AclItem => 12,
            Type::Uuid => 16,
            Type::Name => 64,
            Type::Decimal { .. } | Type::Numeric => -1,
            _ => self.layout().width().map_or(-1, |width| width as i16),
        }
    }
}
