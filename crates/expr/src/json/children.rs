//! Splits an array or an object at its own commas.
//!
//! As in simdjson (Langdale and Lemire, 2019), 64 bytes are compared at once, and the quotes among them give a mask of
//! what is inside a string. Only the brackets and commas outside strings are then visited, so the cost hardly depends
//! on how long the keys and strings are. Blocks are read only as far as children are asked for.

use wide::{CmpEq, i8x32};

const BLOCK_BYTES: usize = 64;

#[derive(Clone)]
pub struct Children<'a> {
    /// From the opening bracket to the closing one.
    text: &'a [u8],
    /// Where the next child begins.
    start: usize,
    /// How many brackets are open, not counting the first.
    depth: usize,
    /// The end of the block that the masks are of.
    block_end: usize,
    /// The brackets and commas that have not been visited.
    marks: u64,
    openers: u64,
    closers: u64,
    ends_in_string: bool,
    ends_in_escape: bool,
}

impl<'a> Children<'a> {
    #[inline]
    pub fn of(text: &'a [u8]) -> Self {
        Self {
            text,
            start: 1,
            depth: 0,
            block_end: 1,
            marks: 0,
            openers: 0,
            closers: 0,
            ends_in_string: false,
            ends_in_escape: false,
        }
    }

    fn read_block(&mut self) -> Option<()> {
        let rest = self.text.get(self.block_end..).filter(|rest| !rest.is_empty())?;
        // Whatever is slow on a document reads it many times.
        memory::checkpoint();
        self.block_end += BLOCK_BYTES;
        let block = rest.first_chunk().map_or_else(|| Block::padded(rest), Block::new);
        let quotes = block.find(b'"') & !self.escaped(block.find(b'\\'));
        let in_string = [1, 2, 4, 8, 16, 32].into_iter().fold(quotes, |parity, shift| parity ^ parity << shift);
        let in_string = if self.ends_in_string { !in_string } else { in_string };
        self.ends_in_string = in_string >> 63 == 1;
        self.openers = block.find(b'{') | block.find(b'[');
        self.closers = block.find(b'}') | block.find(b']');
        self.marks = (self.openers | self.closers | block.find(b',')) & !in_string;
        Some(())
    }

    /// The bytes that follow a backslash which is not itself escaped.
    #[inline]
    fn escaped(&mut self, backslashes: u64) -> u64 {
        let mut escaped = u64::from(std::mem::take(&mut self.ends_in_escape));
        let mut escapes = backslashes & !escaped;
        while escapes != 0 {
            let escape = 1 << escapes.trailing_zeros();
            escaped |= escape << 1;
            escapes &= !(escape | escaped);
            self.ends_in_escape = escape == 1 << 63;
        }
        escaped
    }
}

impl<'a> Iterator for Children<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        loop {
            while self.marks == 0 {
                self.read_block()?;
            }
            let bit = self.marks.trailing_zeros() as usize;
            self.marks &= self.marks - 1;
            let opened = (self.openers >> bit & 1) as usize;
            if self.depth + opened == 0 {
                let end = self.block_end - BLOCK_BYTES + bit;
                let child = self.text[std::mem::replace(&mut self.start, end + 1)..end].trim_ascii();
                return (!child.is_empty()).then_some(child);
            }
            self.depth = self.depth + opened - (self.closers >> bit & 1) as usize;
        }
    }
}

struct Block([i8x32; 2]);

impl Block {
    #[inline]
    fn new(bytes: &[u8; BLOCK_BYTES]) -> Self {
        Self(bytemuck::cast(*bytes))
    }

    fn padded(bytes: &[u8]) -> Self {
        let mut block = [b' '; BLOCK_BYTES];
        block[..bytes.len()].copy_from_slice(bytes);
        Self::new(&block)
    }

    /// A bit for each byte that is this one.
    #[inline]
    fn find(&self, byte: u8) -> u64 {
        let found = |half: i8x32| u64::from(half.cmp_eq(i8x32::splat(byte as i8)).move_mask() as u32);
        found(self.0[0]) | found(self.0[1]) << 32
    }
}
