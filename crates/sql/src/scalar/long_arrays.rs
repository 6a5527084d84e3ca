//! Reads an element or a bound of a routine's long array without copying the array, as a loop over it does many times.

use expr::{ArrayDirectory, Expr};
use model::{Result, Type, Value};

use crate::binder::Binder;
use crate::syntax::ast;
use crate::variables::Variables;

/// A shorter array costs less to copy than its expression does to bind.
const MIN_BYTES: usize = 1024;

/// An array where it lies in its variable.
struct LongArray<'a> {
    variables: &'a Variables,
    position: usize,
    field: usize,
    bytes: &'a [u8],
    ty: Type,
}

impl LongArray<'_> {
    fn with_directory<T>(&self, work: impl FnOnce(&mut ArrayDirectory) -> T) -> T {
        self.variables.list[self.position].directories.with(self.field, work)
    }
}

fn integer(value: i128) -> Expr {
    Expr::Literal(Value::Int(value), Type::Int4)
}

impl Binder<'_> {
    fn long_array<'v>(&mut self, variables: &'v Variables, written: &ast::Expr) -> Option<LongArray<'v>> {
        let ast::ExprKind::Column(name) = &written.kind else { return None };
        let (position, rest) = variables.find(name)?;
        let Expr::Literal(Value::Bytes(bytes), ty) = variables.value(position, rest).ok()? else { return None };
        let field = rest.first().map_or(Ok(0), |field| variables.field_position(position, field)).ok()?;
        let may_be_column = self.is_in_stored_text() || self.levels.iter().any(|level| !level.sources.is_empty());
        let is_long = bytes.len() >= MIN_BYTES && ty.element().is_some();
        (is_long && !may_be_column).then_some(LongArray { variables, position, field, bytes, ty: *ty })
    }

    /// `array[index]`, if that array is a long variable.
    pub(super) fn element_of_long_array(&mut self, array: &ast::Expr, index: &ast::Expr) -> Result<Option<Expr>> {
        let variables = self.calls.variables.clone();
        let Some(array) = self.long_array(&variables, array) else { return Ok(None) };
        let LongArray { position, field, mut bytes, ty, .. } = array;
        let mut index = self.array_index(index)?;
        if let Some(known) = index.is_immutable().then(|| index.tried_value()).flatten() {
            let first = i128::from(ty.lower_bound());
            let offset = known.as_int().and_then(|it| usize::try_from(it - first).ok()).unwrap_or(usize::MAX);
            bytes = array.with_directory(|directory| directory.element(array.bytes, ty, offset));
            index = integer(first);
        }
        let array = self.read_variable(Expr::Literal(Value::Bytes(bytes.to_vec()), ty), position, field)?;
        expr::call("subscript", vec![array, index]).map(Some)
    }

    /// The result of a built-in function, if it only tells the size of a long variable.
    pub(super) fn bound_of_long_array(&mut self, function: &str, args: &[ast::Expr]) -> Option<Expr> {
        let array = match (function, args) {
            ("cardinality", [array]) => array,
            ("array_length" | "array_lower" | "array_upper", [array, dimension]) => {
                matches!(&dimension.kind, ast::ExprKind::Literal(ast::Literal::Number(it)) if it == "1")
                    .then_some(array)?
            }
            _ => return None,
        };
        let variables = self.calls.variables.clone();
        let array = self.long_array(&variables, array)?;
        let first = i128::from(array.ty.lower_bound());
        let length = array.with_directory(|directory| directory.length(array.bytes, array.ty)) as i128;
        Some(integer(match function {
            "array_lower" => first,
            "array_upper" => first + length - 1,
            _ => length,
        }))
    }
}
