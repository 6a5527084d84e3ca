//! The types of the records that a statement makes. A [`model::RowShape`] is a position among them.

use expr::Expr;
use itertools::Itertools;
use model::{ObjectId, RowShape, Type};

use crate::type_name::ROW_ARRAY_OFFSET;

/// The names and types of a record's fields.
#[derive(PartialEq)]
pub(crate) struct Shape {
    pub fields: Vec<(String, Type)>,
    /// The relation whose row type it is, if it is not just a `record`.
    pub relation: Option<ObjectId>,
    /// How many levels of records and arrays it has.
    pub depth: usize,
}

#[derive(Default)]
pub(crate) struct RowShapes(Vec<Shape>);

impl RowShapes {
    /// The type of the records that have this shape.
    pub fn intern(&mut self, shape: Shape) -> Type {
        let number = self.0.iter().position(|known| *known == shape).unwrap_or_else(|| {
            self.0.push(shape);
            self.0.len() - 1
        });
        Type::Record(RowShape { number: number as i32 })
    }

    pub fn shape_of(&self, ty: Type) -> Option<&Shape> {
        let Type::Record(shape) = ty else { return None };
        self.0.get(usize::try_from(shape.number).ok()?)
    }

    /// The oid by which clients know the type, if it is a relation's row type or an array of that.
    pub fn row_type_oid(&self, ty: Type) -> Option<u32> {
        let relation = self.shape_of(ty.element().unwrap_or(ty))?.relation?;
        Some(relation.0 + ty.element().map_or(0, |_| ROW_ARRAY_OFFSET))
    }

    /// Lets a record be compared with one whose fields have other names, if they have the same types.
    pub fn in_shape_of(&self, model: &Expr, value: Expr) -> Expr {
        let types = |record: &Expr| Some(self.shape_of(record.ty())?.fields.iter().map(|(_, ty)| *ty).collect_vec());
        match (types(model), types(&value)) {
            (Some(a), Some(b)) if a == b && model.ty() != value.ty() => {
                Expr::Cast { input: Box::new(value), to: model.ty(), explicit: true }
            }
            _ => value,
        }
    }
}
