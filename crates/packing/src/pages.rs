//! Sorts narrow batches into pages, each of which is then a message, a part of some buckets, or both.
//!
//! Each value is [written once](model::scattering), in the width that suits its whole column, and is not widened on the way.

use arrow::array::ArrayRef;
use arrow::buffer::Buffer;
use model::Result;
use model::batch::flatten;
use model::copying::prefetch;
use model::scattering::Scattering;

use crate::identifiers::Identifiers;
use crate::narrow::{Distances, Form, Narrow, NarrowBatch, NarrowColumn, Span, with_unsigned};

const LINE_BYTES: usize = 64;

/// Returns a batch for each page that has rows, in which each of the page's targets is a partition. There must be one or more
/// `batches`. Each of their columns is freed before the next is copied.
pub fn into_pages(batches: Vec<NarrowBatch>, scattering: &Scattering) -> Result<Vec<NarrowBatch>> {
    let width = batches[0].columns.len();
    let mut sources: Vec<_> = batches.into_iter().map(|it| (it.rows(), it.into_columns().into_iter())).collect();
    let mut pages: Vec<_> = scattering.pages().map(|_| Vec::with_capacity(width)).collect();
    for _ in 0..width {
        let pieces: Vec<_> = sources.iter_mut().filter_map(|(rows, columns)| Some((columns.next()?, *rows))).collect();
        let scattered = match scatter_narrow(&pieces, scattering).or_else(|| scatter_identifiers(&pieces, scattering)) {
            Some(columns) => columns,
            None => {
                let flat = pieces.into_iter().map(|(piece, rows)| flatten(&piece.widen(0..rows)?));
                let arrays = scattering.arrays(&flat.collect::<Result<Vec<ArrayRef>>>()?)?;
                arrays.into_iter().map(NarrowColumn::from).collect()
            }
        };
        pages.iter_mut().zip(scattered).for_each(|(columns, column)| columns.push(column));
    }
    let page = |(columns, counts): (Vec<NarrowColumn>, &[usize])| {
        let ends = counts.iter().scan(0, |end, &count| {
            *end += count as u32;
            Some(*end)
        });
        NarrowBatch::new(columns, counts.iter().sum()).partitioned(ends.collect())
    };
    Ok(pages.into_iter().zip(scattering.pages()).map(page).collect())
}

/// Returns `None` unless one narrow form can hold all of the pieces.
fn scatter_narrow(pieces: &[(NarrowColumn, usize)], scattering: &Scattering) -> Option<Vec<NarrowColumn>> {
    let pieces: Vec<&Narrow> = pieces.iter().map(|(piece, _)| piece.as_narrow()).collect::<Option<_>>()?;
    let (meaning, span) = Narrow::common_form(pieces.iter().copied())?;
    let nulls = scattering.nulls(&pieces.iter().map(|piece| piece.nulls.as_ref()).collect::<Vec<_>>());
    let column = |(bytes, nulls)| {
        NarrowColumn(Form::Narrow(Narrow { meaning: meaning.clone(), nulls, distances: Distances { span, bytes } }))
    };
    Some(scatter_distances(&pieces, span, scattering).into_iter().zip(nulls).map(column).collect())
}

fn scatter_identifiers(pieces: &[(NarrowColumn, usize)], scattering: &Scattering) -> Option<Vec<NarrowColumn>> {
    let columns = Identifiers::alike(pieces.iter().map(|(piece, rows)| (piece.as_identifiers(), 0..*rows)))?;
    let pages = Identifiers::scatter(&columns, scattering);
    Some(pages.into_iter().map(|page| NarrowColumn(Form::Identifiers(page))).collect())
}

fn scatter_distances(pieces: &[&Narrow], span: Span, scattering: &Scattering) -> Vec<Buffer> {
    if span.width == 0 {
        return scattering.pages().map(|_| Buffer::default()).collect();
    }
    with_unsigned!(span.width, U => {
        let mut column = scattering.column::<U>();
        for (number, Narrow { distances, .. }) in pieces.iter().enumerate() {
            // A buffer has left the cache by the time that it is full.
            if let Some(next) = pieces.get(number + 1).map(|next| &next.distances.bytes) {
                (0..next.len()).step_by(LINE_BYTES).for_each(|position| prefetch(next, position));
            }
            let shift = (distances.span.base - span.base) as U;
            match distances.span.width {
                0 => column.repeat(shift),
                width => with_unsigned!(width, S => {
                    let (values, _) = distances.bytes.as_chunks();
                    column.push(values, |bytes| shift.wrapping_add(S::from_le_bytes(bytes) as U));
                }),
            }
        }
        column.finish().into_iter().map(Buffer::from_vec).collect()
    })
}
