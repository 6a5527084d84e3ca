//! Some of a sequence's rows, as a mask or as a list.
//!
//! With AVX-512, sixteen values are unpacked and the wanted ones packed together in about the time that finding one by its
//! position takes. So all but the sparsest subsets are decoded by their masks, and a list is made only if somebody asks.

use std::cell::OnceCell;

use arrow::buffer::BooleanBuffer;
use model::simd::Avx512;

use super::bitmaps::Bitmap;

/// Decoding by a mask pays if there is a wanted row in so many bytes of all the rows' values.
const BYTES_PER_MASKED_ROW: usize = 96;

pub(crate) struct Subset {
    count: usize,
    mask: Option<Bitmap>,
    /// It is set from the start if there is no mask.
    positions: OnceCell<Vec<u32>>,
}

impl Subset {
    /// The positions ascend. Only those of runs may repeat.
    pub fn listed(positions: Vec<u32>) -> Self {
        Self { count: positions.len(), mask: None, positions: positions.into() }
    }

    pub fn masked(mask: Bitmap) -> Self {
        Self { count: mask.count(), mask: Some(mask), positions: OnceCell::new() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn mask(&self) -> Option<&Bitmap> {
        self.mask.as_ref()
    }

    pub fn positions(&self) -> &[u32] {
        self.positions.get_or_init(|| self.mask.as_ref().expect("a subset has a list or a mask").positions())
    }

    /// If values of this type are best decoded by AVX-512: the proof of that, and the mask unless all rows are wanted.
    pub(super) fn by_registers<T>(wanted: Option<&Subset>) -> Option<(Avx512, Option<&Bitmap>)> {
        let wide = Avx512::detect().filter(|_| size_of::<T>() >= 4)?;
        let Some(Subset { count, mask, .. }) = wanted else { return Some((wide, None)) };
        let mask = mask.as_ref().filter(|mask| count * BYTES_PER_MASKED_ROW >= mask.rows * size_of::<T>())?;
        Some((wide, Some(mask)))
    }

    /// Takes its rows' bits out of those of all the rows.
    pub(super) fn bits_of(&self, all: &Bitmap) -> BooleanBuffer {
        let bits = match &self.mask {
            Some(mask) => all.extract(mask),
            None => {
                let word = |rows: &[u32]| rows.iter().rfold(0, |word, &row| word << 1 | u64::from(all.get(row)));
                Bitmap::new(self.positions().chunks(64).map(word).collect(), self.count)
            }
        };
        bits.into_mask()
    }
}
