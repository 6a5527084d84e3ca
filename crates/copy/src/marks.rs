//! Finds the bytes that end a field or complicate it.
//!
//! Fields are a few bytes long, so a search that starts afresh for each is mostly overhead. Instead 64 bytes are
//! classified at a time into the bits of a word, and the next mark is the next set bit.

const BLOCK: usize = 64;

pub struct Marks<'a> {
    bytes: &'a [u8],
    special: [u8; 4],
    block: usize,
    bits: u64,
}

impl<'a> Marks<'a> {
    pub fn new(bytes: &'a [u8], special: [u8; 4]) -> Self {
        Self { bytes, special, block: usize::MAX, bits: 0 }
    }

    /// The position of the first special byte at or after `from`, or the length if there is none.
    #[inline]
    pub fn next(&mut self, mut from: usize) -> usize {
        while from < self.bytes.len() {
            if from / BLOCK != self.block {
                self.load(from / BLOCK);
            }
            let ahead = self.bits >> (from % BLOCK);
            if ahead != 0 {
                return self.bytes.len().min(from + ahead.trailing_zeros() as usize);
            }
            from = (self.block + 1) * BLOCK;
        }
        self.bytes.len()
    }

    fn load(&mut self, block: usize) {
        /// Multiplying by this moves the lowest bit of each of eight bytes into the top byte.
        const GATHER_BITS: u64 = 0x0102_0408_1020_4080;
        let rest = &self.bytes[block * BLOCK..];
        let bytes = rest.first_chunk::<BLOCK>().copied().unwrap_or_else(|| {
            let mut padded = [0; BLOCK];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        let [a, b, c, d] = self.special;
        let flags = bytes.map(|byte| u8::from((byte == a) | (byte == b) | (byte == c) | (byte == d)));
        let octets =
            flags.as_chunks::<8>().0.iter().map(|&octet| u64::from_le_bytes(octet).wrapping_mul(GATHER_BITS) >> 56);
        self.bits = octets.enumerate().fold(0, |word, (position, octet)| word | octet << (8 * position));
        self.block = block;
    }
}
