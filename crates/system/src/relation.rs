//! How a relation is declared, and how its rows become batches.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use expr::system::{Batches, Heading, Pending, Request};
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Value};

/// One whose formulas read a `State`.
pub struct Relation<State> {
    pub heading: Heading,
    pub scan: for<'a> fn(&'a State, &'a Request) -> Pending<'a, Batches<'a>>,
}

/// Declares a [`Relation`]: its name and oid, the items that its rows stand for, and each column's type and formula.
///
/// The items are an iterator, whose making may `.await` and use `?`. The pattern is given a reference
/// to each. After `try`, the items are results, and the first error fails the scan. A formula gives any [`crate::IntoValue`]. A second parameter is given the scan's [`Request`].
///
/// ```
/// # use ledgerline_system::{Relation, Snapshot, relation};
/// const SCHEMAS: Relation<Snapshot> = relation!(pg_catalog.schemas(9000), |snapshot|
///     for &(name, id) in snapshot.catalog.schemas() => {
///         oid: Oid = id,
///         name: Name = name,
///     }
/// );
/// ```
#[macro_export]
macro_rules! relation {
    ($schema:ident.$name:ident($oid:literal), |$state:pat_param $(, $request:ident)?| for $item:pat in $items:expr => $columns:tt) => {
        $crate::relation!($schema.$name($oid), |$state $(, $request)?| try for $item in IntoIterator::into_iter($items).map(Ok) => $columns)
    };
    ($schema:ident.$name:ident($oid:literal), |$state:pat_param $(, $request:ident)?| try for $item:pat in $items:expr => {
        $($column:ident: $ty:ident$(($of:expr))? = $formula:expr,)+
    }) => {{
        #[allow(non_camel_case_types)]
        #[derive(Clone, Copy)]
        enum Position {
            $($column,)+
        }
        const POSITIONS: &[Position] = &[$(Position::$column,)+];
        const COLUMNS: &[(&str, $crate::expansion::Type)] =
            &[$(($crate::expansion::column_name(stringify!($column)), $crate::expansion::Type::$ty$(($of))?),)+];
        $crate::Relation {
            heading: $crate::expansion::Heading {
                id: $crate::expansion::ObjectId($oid),
                schema: stringify!($schema),
                name: stringify!($name),
                columns: COLUMNS,
            },
            scan: |$state, request| {
                $(let $request = request;)?
                Box::pin(async move {
                    Ok($crate::batches(COLUMNS, request, $items, move |item, position| {
                        let $item = item;
                        match POSITIONS[position] {
                            $(Position::$column => $crate::IntoValue::into_value($formula),)+
                        }
                    }))
                })
            },
        }
    }};
}

/// The rows that a request wants, given how to compute an item's column at each position.
pub fn batches<'a, Item>(
    columns: &'static [(&'static str, model::Type)],
    request: &'a Request,
    items: impl IntoIterator<Item = model::Result<Item>, IntoIter: Send + 'a>,
    formula: impl Fn(&Item, usize) -> Value + Send + 'a,
) -> Batches<'a> {
    let layouts: Vec<_> = request
        .columns
        .iter()
        .map(|&position| columns.get(position).map_or(model::Type::Xid, |column| column.1).layout())
        .collect();
    // Tools watch `xmin` to learn that a definition has changed, so it is a digest of the row.
    let formula = move |item: &Item, position: usize| {
        if position < columns.len() {
            return formula(item, position);
        }
        let row: Vec<Value> = (0..columns.len()).map(|position| formula(item, position)).collect();
        Value::Int((BuildHasherDefault::<DefaultHasher>::default().hash_one(row) >> 33).into())
    };
    let mut items = items.into_iter().fuse();
    Box::new(std::iter::from_fn(move || {
        let mut rows = Vec::new();
        let mut bytes = 0;
        let mut has_seen_any = false;
        for item in items.by_ref().take(BATCH_ROWS) {
            let item = match item {
                Ok(item) => item,
                Err(error) => return Some(Err(error)),
            };
            has_seen_any = true;
            if request.allowed.iter().all(|(position, values)| values.contains(&formula(&item, *position))) {
                let row: Vec<Value> = request.columns.iter().map(|&position| formula(&item, position)).collect();
                bytes += row.iter().map(|value| size_of::<Value>() + value.heap_bytes()).sum::<usize>();
                rows.push(row);
            }
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        has_seen_any.then(|| Ok(Batch::from_rows(&layouts, &rows)))
    }))
}

/// Declares relations that never have rows.
macro_rules! empty_relations {
    ($($schema:ident.$name:ident($oid:literal) { $($column:ident: $ty:ident$(($of:expr))?,)+ })+) => {
        &[$($crate::Relation {
            heading: expr::system::Heading {
                id: model::ObjectId($oid),
                schema: stringify!($schema),
                name: stringify!($name),
                columns: &[$((stringify!($column), model::Type::$ty$(($of))?),)+],
            },
            scan: $crate::relation::no_rows,
        },)+]
    };
}
pub(crate) use empty_relations;

pub(crate) fn no_rows<'a, State>(_: &'a State, _: &'a Request) -> Pending<'a, Batches<'a>> {
    Box::pin(std::future::ready(Ok(Box::new(std::iter::empty()) as Batches)))
}
