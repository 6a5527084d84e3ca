//! FSST, which replaces common substrings by one-byte codes from a table that is learned once for each column of a file.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fsst::{Compressor, Decompressor, Symbol};

#[cfg(target_feature = "avx2")]
use super::symbol_planes::SymbolPlanes;

/// FSST writes whole symbols, and takes a slower path when it is near the end of its output.
pub(super) const DECOMPRESSION_SLACK: usize = 64;

/// FSST's substrings, padded to the 255 that its decoder wants.
#[derive(Clone)]
pub(crate) struct SymbolTable {
    symbols: Box<[Symbol; 255]>,
    lengths: Box<[u8; 255]>,
    count: usize,
    #[cfg(target_feature = "avx2")]
    planes: Box<SymbolPlanes>,
}

impl SymbolTable {
    pub const HELD_BYTES: usize = 2 * 256 * 9;

    pub(super) fn of(compressor: &Compressor) -> Self {
        let entries = compressor.symbol_table().iter().zip(compressor.symbol_lengths()).take(compressor.n_symbols());
        let entries: Vec<_> = entries.map(|(symbol, &length)| (symbol.to_u64(), length)).collect();
        entries.try_into().expect("FSST's own table is well formed")
    }

    pub(super) fn compressor(&self) -> Compressor {
        Compressor::rebuild_from(&self.symbols[..self.count], &self.lengths[..self.count])
    }

    pub(super) fn decompress(&self, compressed: &[u8], length: usize, out: &mut Vec<u8>) -> Option<()> {
        #[cfg(target_feature = "avx2")]
        if let Some(wide) = model::simd::Avx512::detect() {
            return self.planes.decompress(wide, compressed, length, out);
        }
        out.reserve(length + DECOMPRESSION_SLACK);
        let decompressor = Decompressor::new(&self.symbols, &self.lengths);
        // FSST reports ill-formed input only by panicking, and checking it first would take a second pass.
        let decompress = AssertUnwindSafe(|| decompressor.decompress_into(compressed, out.spare_capacity_mut()));
        let written = catch_unwind(decompress).ok().filter(|&written| written == length)?;
        // SAFETY: the decompressor initialised this many bytes of the spare capacity.
        unsafe { out.set_len(out.len() + written) };
        Some(())
    }
}

impl TryFrom<Vec<(u64, u8)>> for SymbolTable {
    type Error = &'static str;

    /// The decoder writes eight bytes and then moves on by a symbol's length, so a longer symbol would leave a gap.
    fn try_from(entries: Vec<(u64, u8)>) -> Result<Self, Self::Error> {
        if entries.len() > 255 || entries.iter().any(|&(_, length)| length > 8) {
            return Err("a table of symbols is malformed");
        }
        let entry = |code: usize| entries.get(code).copied().unwrap_or_default();
        Ok(Self {
            symbols: Box::new(std::array::from_fn(|code| Symbol::from_slice(&entry(code).0.to_le_bytes()))),
            lengths: Box::new(std::array::from_fn(|code| entry(code).1)),
            count: entries.len(),
            #[cfg(target_feature = "avx2")]
            planes: Box::new(SymbolPlanes::new(&entries)),
        })
    }
}

impl From<&SymbolTable> for Vec<(u64, u8)> {
    fn from(table: &SymbolTable) -> Self {
        (0..table.count).map(|code| (table.symbols[code].to_u64(), table.lengths[code])).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// The escape is among the bytes, and falls at the end of a register too.
    #[test]
    fn any_codes_give_their_symbols_and_a_wrong_length_is_refused() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let longest = rng.random_range(1..=8);
            let entries: Vec<(u64, u8)> = (0..255).map(|_| (rng.random(), rng.random_range(1..=longest))).collect();
            let table = SymbolTable::try_from(entries.clone()).unwrap();
            let escaped_share = *[0.0, 0.02, 0.9].choose(rng).unwrap();
            let mut codes = Vec::new();
            let mut text = vec![7];
            for _ in 0..rng.random_range(1..200) {
                if rng.random_bool(escaped_share) {
                    text.push(*[255, 255, 0, 200].choose(rng).unwrap());
                    codes.extend([255, text[text.len() - 1]]);
                } else {
                    codes.push(rng.random_range(0..255));
                    let (symbol, length) = entries[usize::from(codes[codes.len() - 1])];
                    text.extend(&symbol.to_le_bytes()[..length.into()]);
                }
            }
            model::simd::with_each_instruction_set(|| {
                let mut decoded = vec![7];
                table.decompress(&codes, text.len() - 1, &mut decoded).unwrap();
                assert_eq!(decoded, text);
                assert!(table.decompress(&codes, text.len(), &mut Vec::new()).is_none());
                assert!(table.decompress(&codes, text.len() - 2, &mut Vec::new()).is_none());
            });
        }
    }

    #[test]
    fn a_symbol_of_more_than_eight_bytes_is_refused() {
        assert!(SymbolTable::try_from(vec![(0, 8)]).is_ok());
        assert!(SymbolTable::try_from(vec![(0, 9)]).is_err());
    }
}
