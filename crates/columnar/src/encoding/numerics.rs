//! Numerics are three planes: the halves of the mantissa, and the header.
//!
//! From cluster version 3 a value may be long. Its halves then tell where its entry lies, in the bytes after the planes.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use model::Numeric;
use model::numeric::column;

use super::integers::{self, Rows};
use super::{excess, join_halves};

pub(super) fn planes(array: &dyn Array) -> [Vec<i64>; 3] {
    let mut planes = [(); 3].map(|()| Vec::with_capacity(array.len()));
    let mut long_bytes = 0;
    for entry in &column::entries(array) {
        let entry = entry.unwrap_or_default();
        let value = (!column::is_long(entry)).then(|| Numeric::read(entry));
        let parts = match value.and_then(|value| Some((value.short()?.0, value.header()))) {
            Some((mantissa, header)) => [mantissa as i64, excess(mantissa), header.into()],
            None => {
                let start = long_bytes;
                long_bytes += entry.len() as i64;
                [start, entry.len() as i64, Numeric::LONG_HEADER.into()]
            }
        };
        planes.iter_mut().zip(parts).for_each(|(plane, part)| plane.push(part));
    }
    planes
}

pub(super) fn append_long_entries(array: &dyn Array, out: &mut Vec<u8>) {
    let entries = column::entries(array);
    entries.iter().flatten().filter(|entry| column::is_long(entry)).for_each(|entry| out.extend_from_slice(entry));
}

pub(super) fn decode(input: &mut &[u8], rows: Rows, nulls: Option<NullBuffer>) -> Option<ArrayRef> {
    let mut plane = || integers::decode::<i64>(input, rows);
    let [lows, highs, headers] = [plane()?, plane()?, plane()?];
    if let Some(&scale @ 0..=38) = headers.first()
        && headers.iter().zip(&highs).fold(true, |all, (&header, &high)| all & (header == scale) & (high == 0))
    {
        return Some(column::of_units(&lows, scale as u8, nulls.as_ref()));
    }
    let mut bytes = Vec::new();
    let mut lengths = Vec::with_capacity(lows.len());
    // Entries follow one another, so ill-formed planes cannot ask for more bytes than the block has.
    let mut long_end = 0;
    for (row, ((low, high), header)) in lows.into_iter().zip(highs).zip(headers).enumerate() {
        let before = bytes.len();
        match header as u8 {
            _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => {}
            Numeric::LONG_HEADER => {
                let start = usize::try_from(low).ok().filter(|&start| start >= long_end)?;
                long_end = start.checked_add(usize::try_from(high).ok()?)?;
                bytes.extend_from_slice(input.get(start..long_end)?);
            }
            header => Numeric::with_header(join_halves(low, high), header).write(&mut bytes),
        }
        lengths.push(i32::try_from(bytes.len() - before).ok()?);
    }
    bytes.shrink_to_fit();
    let offsets = model::strings::offsets_of(&lengths)?;
    model::strings::from_parts(offsets, bytes.into(), nulls).map(column::of_entries)
}
