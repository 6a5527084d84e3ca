//! `IN` with a list. A few numbers are quickest compared one after another; more, or any text, are hashed.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use hashbrown::HashSet;
use model::{Layout, Result, Type, Value};

use super::{Input, Node};
use crate::vector::cell::View;
use crate::vector::comparison::compare;
use crate::vector::loops::{Native, values};
use crate::vector::{Datum, all_or_none};
use crate::{CompareOp, Expr};

/// A vectorised comparison takes about a twelfth of the time of a look-up.
const MAX_COMPARED_INTEGERS: usize = 12;

pub enum Set {
    Integers(HashSet<i64>),
    Strings(HashSet<Vec<u8>>),
    /// Floats, intervals and wide numbers, by their [`comparable_bits`].
    Bits(HashSet<Vec<u8>>),
}

impl Set {
    /// Returns the items that are not in the set too.
    pub fn gather(items: &[Expr], ty: Type) -> (Option<Set>, Vec<&Expr>) {
        let mut set = match ty.layout() {
            Layout::I16 | Layout::I32 | Layout::I64 if items.len() > MAX_COMPARED_INTEGERS => {
                Set::Integers(HashSet::new())
            }
            Layout::Text | Layout::Bytes => Set::Strings(HashSet::new()),
            layout if layout != Layout::Bool && items.len() > MAX_COMPARED_INTEGERS => Set::Bits(HashSet::new()),
            _ => return (None, items.iter().collect()),
        };
        let mut rest = Vec::new();
        for item in items {
            match (&mut set, item) {
                (Set::Integers(set), Expr::Literal(Value::Int(value), _)) => _ = set.insert(*value as i64),
                (Set::Strings(set), Expr::Literal(Value::Text(value), _)) => _ = set.insert(value.clone().into()),
                (Set::Strings(set), Expr::Literal(Value::Bytes(value), _)) => _ = set.insert(value.clone()),
                (Set::Bits(set), Expr::Literal(value, _)) if !value.is_null() => {
                    set.insert(comparable_bits(&value.repeat(ty.layout(), 1)).to_vec());
                }
                _ => rest.push(item),
            }
        }
        (Some(set), rest)
    }

    /// False where what is sought is NULL.
    fn contains(&self, sought: &Datum) -> BooleanBuffer {
        fn integers<T: Native + Into<i64>>(set: &HashSet<i64>, sought: &Datum) -> BooleanBuffer {
            let values = values::<T>(sought);
            let found = BooleanBuffer::collect_bool(values.len(), |row| set.contains(&values[row].into()));
            &found & &sought.valid_rows(values.len())
        }
        match (self, Layout::of(sought.array())) {
            (Set::Integers(set), Layout::I16) => integers::<i16>(set, sought),
            (Set::Integers(set), Layout::I32) => integers::<i32>(set, sought),
            (Set::Integers(set), _) => integers::<i64>(set, sought),
            (Set::Bits(set), Layout::Numeric) => {
                let keys = model::numeric::column::entries(&model::batch::comparable(sought.array()));
                keys.iter().map(|key| key.is_some_and(|key| set.contains(key))).collect()
            }
            (Set::Bits(set), _) => {
                let bits = comparable_bits(sought.array());
                let rows = sought.array().len();
                let width = bits.len() / rows;
                let found = BooleanBuffer::collect_bool(rows, |row| set.contains(&bits[row * width..][..width]));
                &found & &sought.valid_rows(rows)
            }
            (Set::Strings(set), _) => {
                let view = View::new(sought.array(), Type::Text, false);
                BooleanBuffer::collect_bool(sought.array().len(), |row| {
                    !view.is_null(row) && set.contains(view.bytes(row))
                })
            }
        }
    }
}

/// The values end to end, in a form that is the same for those that are equal.
fn comparable_bits(array: &ArrayRef) -> Buffer {
    let keys = model::batch::comparable(array);
    if let Some(numerics) = model::numeric::column::strings(&keys) {
        return numerics.values().clone();
    }
    let data = keys.to_data();
    let width = data.data_type().primitive_width().expect("strings have a set of their own");
    data.buffers()[0].slice_with_length(data.offset() * width, data.len() * width)
}

/// True if any item matches; otherwise NULL if any comparison was.
pub(super) fn evaluate(sought: &Node, set: Option<&Set>, items: &[Node], input: &Input) -> Result<Datum> {
    let input = &mut { *input };
    let sought = input.operand(sought)?;
    let rows = input.rows;
    let mut found = match set.map(|set| set.contains(&sought)) {
        Some(found) if !sought.is_scalar() => found,
        found => all_or_none(found.is_some_and(|found| found.value(0)), rows),
    };
    let mut known = sought.valid_rows(rows);
    for item in items {
        let item = item.evaluate(input)?;
        found = &found | &compare(CompareOp::Eq, &sought, &item).rows_that_are(true, rows);
        if item.array().null_count() > 0 {
            known = &known & &item.valid_rows(rows);
        }
    }
    let nulls = Some(NullBuffer::new(&known | &found)).filter(|nulls| nulls.null_count() > 0);
    Ok(Datum::rows(Arc::new(BooleanArray::new(found, nulls))))
}
