//! Writes each value of some batches straight to its place among the rows of its target.
//!
//! Sorting positions and then [gathering](crate::copying) needs the batches joined first, and reads them in no order.
//! Here they are read once, in order, and each target's places are filled in turn. So the only lines that must stay in
//! the cache are one for each target, however many rows there are. A row's rank among its target's rows is found once for
//! all columns, so that no write waits for the one before.
//!
//! Consecutive targets form a *page*, which has buffers of its own: all the partitions of one receiver, say.
//!
//! Invariant: the rows of each target are counted before any page is made, and every column is written by the same
//! targets. So a target's places end exactly where the next one's begin, and every place is written once.

use std::ops::Range;
use std::ptr::null_mut;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, GenericByteArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, BinaryType, ByteArrayType, DataType, Utf8Type};

use crate::Result;
use crate::copying::{check_length, prefetch_address, whole_strings};
use crate::masks::mask_of;
use crate::numeric::column::{entries, of_entries};

/// A string up to this long is copied without a call.
const STRIDE: usize = 32;
const LINE_BYTES: usize = 64;

/// Where the rows of some batches go. A target's rows stay in the order in which they came.
pub struct Scattering {
    /// For each batch, the target of each row.
    targets: Vec<Vec<u16>>,
    /// For each batch, how many earlier rows have the same target as each row.
    ranks: Vec<Vec<u32>>,
    /// The number of rows for each target.
    counts: Vec<usize>,
    targets_per_page: usize,
    /// The numbers of the pages that have rows. The others cost nothing.
    used: Vec<usize>,
}

impl Scattering {
    pub fn new(targets: Vec<Vec<u16>>, pages: usize, targets_per_page: usize) -> Self {
        assert!(u32::try_from(targets.iter().map(Vec::len).sum::<usize>()).is_ok(), "a rank must fit in 32 bits");
        let mut counts = vec![0; pages * targets_per_page];
        let mut rank = |&target: &u16| {
            let count = &mut counts[usize::from(target)];
            std::mem::replace(count, *count + 1) as u32
        };
        let ranks = targets.iter().map(|batch| batch.iter().map(&mut rank).collect()).collect();
        let has_rows =
            |page: &usize| counts[page * targets_per_page..][..targets_per_page].iter().any(|&rows| rows > 0);
        let used = (0..pages).filter(has_rows).collect();
        Self { targets, ranks, counts, targets_per_page, used }
    }

    /// The numbers of the pages that have rows. Whatever is given for each page is given for these alone.
    pub fn used_pages(&self) -> &[usize] {
        &self.used
    }

    /// For each page, the number of rows that each of its targets has.
    pub fn pages(&self) -> impl Iterator<Item = &[usize]> {
        self.targets_of_pages().map(|targets| &self.counts[targets])
    }

    fn targets_of_pages(&self) -> impl Iterator<Item = Range<usize>> {
        self.used.iter().map(|page| page * self.targets_per_page..(page + 1) * self.targets_per_page)
    }

    /// Begins a column of values of one width.
    pub fn column<T: Copy>(&self) -> ScatteredColumn<'_, T> {
        let mut pages: Vec<Vec<T>> = self.pages().map(|counts| Vec::with_capacity(counts.iter().sum())).collect();
        let mut starts = vec![null_mut(); self.counts.len()];
        for (page, targets) in pages.iter_mut().zip(self.targets_of_pages()) {
            let mut cursor = page.as_mut_ptr();
            for (start, &count) in starts[targets.clone()].iter_mut().zip(&self.counts[targets]) {
                *start = cursor;
                cursor = cursor.wrapping_add(count);
            }
        }
        ScatteredColumn { scattering: self, batches: 0, pages, starts }
    }

    /// Scatters one column's flat arrays, one for each batch, and returns one for each page.
    pub fn arrays(&self, arrays: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        let nulls = self.nulls(&arrays.iter().map(|array| array.nulls()).collect::<Vec<_>>());
        let data_type = arrays[0].data_type();
        let values = match (data_type, data_type.primitive_width()) {
            (DataType::Utf8, _) => {
                return self.strings::<Utf8Type>(&arrays.iter().map(AsArray::as_string).collect::<Vec<_>>(), nulls);
            }
            (DataType::Binary, _) => {
                return self.strings::<BinaryType>(&arrays.iter().map(AsArray::as_binary).collect::<Vec<_>>(), nulls);
            }
            (DataType::Struct(_), _) => {
                let numerics: Vec<_> = arrays.iter().map(|array| entries(array)).collect();
                let pages = self.strings::<BinaryType>(&numerics.iter().collect::<Vec<_>>(), nulls)?;
                return Ok(pages.iter().map(|page| of_entries(page.as_binary().clone())).collect());
            }
            (DataType::Boolean, _) => {
                let pages = self.bits(arrays.iter().map(|array| Some(array.as_boolean().values()))).zip(nulls);
                return Ok(pages
                    .map(|(bits, nulls)| std::sync::Arc::new(BooleanArray::new(bits, nulls)) as _)
                    .collect());
            }
            (_, Some(2)) => self.verbatim(arrays, u16::from_ne_bytes),
            (_, Some(4)) => self.verbatim(arrays, u32::from_ne_bytes),
            (_, Some(8)) => self.verbatim(arrays, u64::from_ne_bytes),
            (_, Some(16)) => self.verbatim(arrays, i128::from_ne_bytes),
            _ => unreachable!("no flat column is of {data_type}"),
        };
        let page = |((values, nulls), counts): ((Buffer, Option<NullBuffer>), &[usize])| {
            let data = arrow::array::ArrayData::builder(data_type.clone()).len(counts.iter().sum());
            Ok(make_array(data.add_buffer(values).nulls(nulls).build()?))
        };
        values.into_iter().zip(nulls).zip(self.pages()).map(page).collect()
    }

    /// Which rows of each page are NULL, given which of each batch are.
    pub fn nulls(&self, nulls: &[Option<&NullBuffer>]) -> Vec<Option<NullBuffer>> {
        if nulls.iter().flatten().all(|nulls| nulls.null_count() == 0) {
            return self.pages().map(|_| None).collect();
        }
        let pages = self.bits(nulls.iter().map(|nulls| nulls.map(NullBuffer::inner)));
        pages.map(|valid| Some(NullBuffer::new(valid)).filter(|nulls| nulls.null_count() > 0)).collect()
    }

    /// A batch without bits has them all set.
    fn bits<'a>(
        &self,
        batches: impl Iterator<Item = Option<&'a BooleanBuffer>>,
    ) -> impl Iterator<Item = BooleanBuffer> {
        /// Leaves, of a byte that is repeated eight times, one bit in each.
        const SPREAD: u64 = 0x8040_2010_0804_0201;
        let mut column = self.column::<u8>();
        let mut bytes = Vec::new();
        for bits in batches {
            let Some(bits) = bits else {
                column.repeat(1);
                continue;
            };
            bytes.clear();
            for word in bits.bit_chunks().iter_padded() {
                let spread =
                    word.to_le_bytes().map(|byte| ((u64::from(byte) * (u64::MAX / 255)) & SPREAD).to_le_bytes());
                bytes.extend_from_slice(spread.as_flattened());
            }
            column.push(&bytes[..bits.len()], |byte| byte);
        }
        column.finish().into_iter().map(|bytes| mask_of(&bytes, |byte| byte != 0))
    }

    fn verbatim<T: ArrowNativeType, const WIDTH: usize>(
        &self,
        arrays: &[ArrayRef],
        read: impl Fn([u8; WIDTH]) -> T,
    ) -> Vec<Buffer> {
        let mut column = self.column::<T>();
        for array in arrays {
            let data = array.to_data();
            column.push(&data.buffers()[0].as_chunks().0[data.offset()..][..data.len()], &read);
        }
        column.finish().into_iter().map(Buffer::from_vec).collect()
    }

    fn strings<T: ByteArrayType<Offset = i32>>(
        &self,
        arrays: &[&GenericByteArray<T>],
        nulls: Vec<Option<NullBuffer>>,
    ) -> Result<Vec<ArrayRef>> {
        assert!(arrays.iter().map(|array| array.len()).eq(self.targets.iter().map(Vec::len)), "each row has a target");
        let mut lengths = vec![0; self.counts.len()];
        for (array, targets) in arrays.iter().zip(&self.targets) {
            for (&target, ends) in targets.iter().zip(array.value_offsets().windows(2)) {
                lengths[usize::from(target)] += (ends[1] - ends[0]) as usize;
            }
        }
        let mut pages = Vec::new();
        let mut cursors = vec![StringCursor { end: null_mut(), page: null_mut(), filled: 0, limit: 0 }; lengths.len()];
        for targets in self.targets_of_pages() {
            let rows: usize = self.counts[targets.clone()].iter().sum();
            let total = lengths[targets.clone()].iter().sum();
            check_length(total)?;
            let mut offsets = Vec::<i32>::with_capacity(rows + 1);
            let mut bytes = Vec::<u8>::with_capacity(total);
            offsets.push(0);
            let mut end = offsets.as_mut_ptr().wrapping_add(1);
            let mut filled = 0;
            for target in targets {
                let limit = filled + lengths[target] as u32;
                cursors[target] = StringCursor { end, page: bytes.as_mut_ptr(), filled, limit };
                end = end.wrapping_add(self.counts[target]);
                filled = limit;
            }
            pages.push((offsets, rows, bytes, total));
        }
        for (array, targets) in arrays.iter().zip(&self.targets) {
            let source = array.value_data();
            for (&target, ends) in targets.iter().zip(array.value_offsets().windows(2)) {
                // SAFETY: `new` has checked the target, and this string was counted for it above. An array's offsets
                // ascend within its bytes.
                unsafe {
                    let rest = source.get_unchecked(ends[0] as usize..);
                    cursors.get_unchecked_mut(usize::from(target)).write(rest, (ends[1] - ends[0]) as u32);
                }
            }
        }
        // SAFETY: every place has been written, and each offset ends a whole string that began at the one before.
        let page = |((mut offsets, rows, mut bytes, total), nulls): ((Vec<i32>, usize, Vec<u8>, usize), _)| unsafe {
            offsets.set_len(rows + 1);
            bytes.set_len(total);
            whole_strings::<T>(offsets, bytes, nulls)
        };
        Ok(pages.into_iter().zip(nulls).map(page).collect())
    }
}

/// The processor cannot follow so many cursors by itself, and writes that miss the cache wait for each other.
#[inline(always)]
fn prefetch_next_line<T>(place: *mut T) {
    prefetch_address(place.wrapping_byte_add(LINE_BYTES));
}

/// Where one target's next string goes.
#[derive(Clone)]
struct StringCursor {
    end: *mut i32,
    page: *mut u8,
    /// Positions among the page's bytes: that of the next string, and that of the next target's first.
    filled: u32,
    limit: u32,
}

impl StringCursor {
    /// Appends the first `length` bytes of `source`. A short string is copied as if it were a whole [`STRIDE`], where the
    /// target's later strings will overwrite the excess.
    ///
    /// # Safety
    /// `source` has so many bytes, and the target has room for them and for another offset.
    #[inline(always)]
    unsafe fn write(&mut self, source: &[u8], length: u32) {
        /// Kept apart, or the compiler merges the two copies below into one call of `memcpy`.
        #[inline(never)]
        unsafe fn copy_exactly(from: *const u8, to: *mut u8, length: usize) {
            // SAFETY: the caller has checked both ends.
            unsafe { to.copy_from_nonoverlapping(from, length) };
        }
        let has_slack = source.len() >= STRIDE && self.limit - self.filled >= STRIDE as u32;
        // SAFETY: the caller's promise, and the check above for a whole stride.
        unsafe {
            let to = self.page.add(self.filled as usize);
            prefetch_next_line(to.wrapping_add(STRIDE));
            prefetch_next_line(self.end);
            if length <= STRIDE as u32 && has_slack {
                to.copy_from_nonoverlapping(source.as_ptr(), STRIDE);
            } else {
                copy_exactly(source.as_ptr(), to, length as usize);
            }
            self.filled += length;
            self.end.write(self.filled as i32);
            self.end = self.end.add(1);
        }
    }
}

/// A column that is being scattered. It must be given each batch in turn.
pub struct ScatteredColumn<'a, T> {
    scattering: &'a Scattering,
    /// How many batches it has been given.
    batches: usize,
    pages: Vec<Vec<T>>,
    /// For each target, the place of its first value.
    starts: Vec<*mut T>,
}

impl<T: Copy> ScatteredColumn<'_, T> {
    /// Writes what `convert` makes of each of the next batch's values.
    #[inline]
    pub fn push<S: Copy>(&mut self, values: &[S], convert: impl Fn(S) -> T) {
        let targets = &self.scattering.targets[self.batches];
        assert_eq!(values.len(), targets.len(), "every row must have exactly one target");
        let ranks = &self.scattering.ranks[self.batches];
        self.batches += 1;
        let starts = &self.starts[..];
        for ((&value, &target), &rank) in values.iter().zip(targets).zip(ranks) {
            // SAFETY: `Scattering::new` has checked the target, and counted this row for it.
            unsafe {
                let place = starts.get_unchecked(usize::from(target)).add(rank as usize);
                prefetch_next_line(place);
                place.write(convert(value));
            }
        }
    }

    /// Writes the same value for each row of the next batch.
    pub fn repeat(&mut self, value: T) {
        self.push(&self.scattering.targets[self.batches], |_| value);
    }

    /// Returns each page's values.
    pub fn finish(mut self) -> Vec<Vec<T>> {
        assert_eq!(self.batches, self.scattering.targets.len(), "every batch must be written");
        for (page, counts) in self.pages.iter_mut().zip(self.scattering.pages()) {
            // SAFETY: each target's rows have had all the ranks below its count.
            unsafe { page.set_len(counts.iter().sum()) };
        }
        self.pages
    }
}
