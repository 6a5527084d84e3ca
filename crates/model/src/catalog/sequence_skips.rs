//! Moves sequences past the values that a lost site may have given out.
//!
//! Nobody knows how many those were, since `nextval` never waits for the archive. So a sequence skips more than a minute's
//! load is likely to take, and one that has no room for that stops until its owner sets it.
//!
//! Invariant: a skip takes at most half of the values that fit the sequence and the columns whose default it is.

use std::collections::HashMap;

use super::{Catalog, CatalogChange, Position, Relation, Sequence, SequenceOptions};
use crate::{ObjectId, Type};

/// More values than the largest load takes from a sequence in a minute.
const MAX_SKIP: u64 = 1 << 28;
const MIN_SKIP: u64 = 1 << 25;
/// Between those two, a promotion skips one in so many of the values that a sequence has left.
const SKIPS_IN_A_SEQUENCE: u64 = 16;

impl Catalog {
    /// The changes that move each sequence past the values that another cluster may have given out since this catalog.
    /// None stops if that cluster is known to have made no later commit.
    pub fn sequence_skips(&self, is_lossless: bool) -> Vec<CatalogChange> {
        let limits = self.sequence_limits();
        let skip = |sequence: &Sequence| {
            let limit = limits.get(&sequence.id).copied().unwrap_or(i64::MAX);
            let position = skipped(sequence.options, self.position(sequence), limit, is_lossless);
            CatalogChange::SetCounter(sequence.counter(), Some(position))
        };
        self.relations().filter_map(Relation::as_sequence).map(|sequence| skip(sequence)).collect()
    }

    /// Names the sequences that give no more values, each with where it stood in an `earlier` catalog.
    pub fn exhausted_sequences(&self, earlier: Option<&Catalog>) -> Vec<String> {
        let sequences = self.relations().filter_map(Relation::as_sequence);
        let exhausted = sequences.filter(|it| it.options.advance(&mut self.position(it), 1).is_empty());
        let describe = |sequence: &Sequence| {
            let before = earlier.map(|earlier| format!(", which stood at {}", earlier.position(sequence).last_value));
            format!("{}.{}{}", sequence.name.schema, sequence.name.name, before.unwrap_or_default())
        };
        exhausted.map(|sequence| describe(sequence)).collect()
    }

    /// For each sequence that a column's default names, the largest magnitude that all such columns can hold.
    fn sequence_limits(&self) -> HashMap<ObjectId, i64> {
        let mut limits = HashMap::new();
        for table in self.tables() {
            for column in &table.columns {
                let of_domain = self.domains(column.domain).filter_map(|(_, domain)| domain.value.default.as_ref());
                let default = column.default.iter().chain(of_domain).next();
                let owned = table.sequences.iter().filter(|it| it.column == column.number && it.identity.is_some());
                let named = default.into_iter().flat_map(|default| default.dependencies.iter().copied());
                for sequence in named.chain(owned.map(|owned| owned.sequence)) {
                    let limit = limits.entry(sequence).or_insert(i64::MAX);
                    *limit = largest_integer(column.ty).min(*limit);
                }
            }
        }
        limits
    }
}

/// Up to here the type holds every integer exactly.
fn largest_integer(ty: Type) -> i64 {
    let of_digits = |digits: u32| 10_i64.checked_pow(digits).map_or(i64::MAX, |power| power - 1);
    match ty {
        Type::Int2 => i16::MAX.into(),
        Type::Int4 => i32::MAX.into(),
        Type::Oid => u32::MAX.into(),
        Type::Float4 => 1 << f32::MANTISSA_DIGITS,
        Type::Float8 => 1 << f64::MANTISSA_DIGITS,
        Type::Decimal { precision, scale } => of_digits(precision.saturating_sub(scale).into()),
        Type::Varchar(Some(length)) | Type::Char(Some(length)) => of_digits(length),
        _ => i64::MAX,
    }
}

fn skipped(options: SequenceOptions, mut position: Position, limit: i64, is_lossless: bool) -> Position {
    let end = if options.increment > 0 { options.max } else { options.min };
    let usable_end = if options.increment > 0 { end.min(limit) } else { end.max(-limit) };
    let distance = (i128::from(usable_end) - i128::from(position.last_value)) / i128::from(options.increment);
    let left = u64::try_from(distance).unwrap_or(0);
    let share = left / SKIPS_IN_A_SEQUENCE;
    let count = match left >= 2 * MIN_SKIP {
        true => share.clamp(MIN_SKIP, MAX_SKIP),
        false if is_lossless => 0,
        // It repeats its values anyway.
        false if options.cycles => share,
        false => return Position { last_value: end, is_called: true },
    };
    options.advance(&mut position, count);
    position
}

#[test]
fn a_sequence_skips_within_its_columns_or_else_stops() {
    let next_after = |increment: i64, end: i64, cycles, column| {
        let (min, max) = if increment > 0 { (0, end) } else { (end, 0) };
        let options = SequenceOptions { ty: Type::Int8, start: 0, increment, min, max, cache: 1, cycles };
        let mut position =
            skipped(options, Position { last_value: 0, is_called: true }, largest_integer(column), false);
        options.advance(&mut position, 1).first().map(|run| run.first)
    };
    let digits = |precision| Type::Decimal { precision, scale: 0 };
    assert_eq!(next_after(1, i64::MAX, false, Type::Int8), Some((1 << 28) + 1));
    assert_eq!(next_after(1, i64::MAX, false, Type::Int4), Some(1 << 27));
    assert_eq!(next_after(1, i64::MAX, false, digits(8)), Some((1 << 25) + 1));
    assert_eq!(next_after(-1, i64::MIN, false, Type::Varchar(Some(8))), Some(-(1 << 25) - 1));
    assert_eq!(next_after(1, 1600, true, Type::Int2), Some(101));
    assert_eq!(next_after(10, i64::MAX, false, digits(8)), None);
    assert_eq!(next_after(1, 999_999, false, Type::Int8), None);
    assert_eq!(next_after(-1, i64::MIN, false, Type::Int2), None);

    let options = SequenceOptions { ty: Type::Int2, start: 1, increment: 1, min: 1, max: 99, cache: 1, cycles: false };
    let position = Position { last_value: 7, is_called: true };
    assert_eq!(skipped(options, position, i64::MAX, true), position, "no commit was lost");
}
