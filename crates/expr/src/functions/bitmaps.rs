//! The functions with which the planner holds a set of integers as the words of a bitmap.
//!
//! Each word stands for 64 neighbouring integers. A grouping by the word's number, with `bit_or` of the integers' bits,
//! makes the set. No client can call these.

use model::Type::{Int4, Int8};

use super::Meaning;
use super::overload::{Overload, function, ok};
use crate::vector::loops::map;

/// Gives the number of the word that an integer belongs to.
pub const WORD: &str = "(bitmap_word)";
/// Gives a word in which only the integer's own bit is set.
pub const BIT: &str = "(bitmap_bit)";
/// Gives the number of bits that are set in a word.
pub const COUNT: &str = "(bitmap_count)";

const SHIFT: u32 = i64::BITS.ilog2();

pub(super) const FUNCTIONS: &[Overload] = &[
    function(WORD, &[Int4], Int4, |r| ok(r.int(0) >> SHIFT))
        .kernel(|_, args| map(&args[0], |value: i32| (value >> SHIFT, false)))
        .infallible()
        .means(Meaning::BitmapWord),
    function(WORD, &[Int8], Int8, |r| ok(r.int(0) >> SHIFT))
        .kernel(|_, args| map(&args[0], |value: i64| (value >> SHIFT, false)))
        .infallible()
        .means(Meaning::BitmapWord),
    function(BIT, &[Int4], Int8, |r| ok(bit(r.int(0))))
        .kernel(|_, args| map(&args[0], |value: i32| (bit(value.into()), false)))
        .infallible(),
    function(BIT, &[Int8], Int8, |r| ok(bit(r.int(0))))
        .kernel(|_, args| map(&args[0], |value: i64| (bit(value), false)))
        .infallible(),
    function(COUNT, &[Int8], Int4, |r| ok(r.int(0).count_ones()))
        .kernel(|_, args| map(&args[0], |word: i64| (word.count_ones() as i32, false)))
        .infallible(),
];

#[inline]
fn bit(value: i64) -> i64 {
    1 << (value & 63)
}
