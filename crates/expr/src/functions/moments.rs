//! The spread of pairs of floats, in a form in which parts can be put together.
//!
//! `n·Σxy − Σx·Σy` would cancel every digit when the values are large and close together, as times are. So each part
//! keeps its means, and its products of distances from them, and two parts are merged by the distance between their
//! means (Chan, Golub and LeVeque). The means are measured from one of the values, which keeps them small too.
//!
//! Between operators it is a `bytea`, so that it is spilled, moved and combined as any other column is.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray};
use arrow::buffer::{Buffer, OffsetBuffer};
use model::Type::{Bytea, Float8, Int4};
use model::{Result, SqlError};

use super::arithmetic::checked_float;
use super::call::Row;
use super::overload::{Overload, function, ok};
use crate::vector::Datum;
use crate::vector::cell::Cell;
use crate::vector::loops::{either_null, values};

pub const FUNCTIONS: &[Overload] = &[
    function("(moments)", &[Float8, Float8], Bytea, |r| ok(Moments::of(r.float(0), r.float(1)).to_bytes().to_vec()))
        .kernel(|_, args| of_each_pair(&args[0], &args[1]))
        .infallible(),
    function("(co_moment)", &[Bytea, Int4], Float8, co_moment),
];

/// The default is that of no pairs.
#[derive(Clone, Copy, Default)]
pub struct Moments {
    count: f64,
    origin: [f64; 2],
    mean: [f64; 2],
    /// Of x with x, of x with y, and of y with y.
    products: [f64; 3],
}

impl Moments {
    pub const BYTES: usize = 64;

    #[inline]
    fn of(x: f64, y: f64) -> Self {
        // Zero, unless a value is infinite or NaN.
        let [dx, dy] = [x * 0.0, y * 0.0];
        Self { count: 1.0, origin: [x, y], mean: [0.0; 2], products: [dx * dx, (dx * dy).abs(), dy * dy] }
    }

    /// `other` has at least one pair.
    #[inline]
    pub fn merge(&mut self, other: &Self) {
        if self.count == 0.0 {
            return *self = *other;
        }
        let share = other.count / (self.count + other.count);
        let [dx, dy] = [0, 1].map(|of| (other.origin[of] - self.origin[of]) + (other.mean[of] - self.mean[of]));
        for ((own, other), apart) in self.products.iter_mut().zip(other.products).zip([dx * dx, dx * dy, dy * dy]) {
            *own += other + apart * (self.count * share);
        }
        self.mean = [self.mean[0] + dx * share, self.mean[1] + dy * share];
        self.count += other.count;
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let words: &[[u8; 8]; 8] = bytes.as_chunks().0.try_into().ok()?;
        let [count, x, y, mean_x, mean_y, xx, xy, yy] = words.map(f64::from_le_bytes);
        Some(Self { count, origin: [x, y], mean: [mean_x, mean_y], products: [xx, xy, yy] })
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        self.words().map(f64::to_le_bytes).as_flattened().try_into().expect("eight words")
    }

    #[inline]
    fn words(self) -> [f64; 8] {
        let Self { count, origin: [x, y], mean: [mean_x, mean_y], products: [xx, xy, yy] } = self;
        [count, x, y, mean_x, mean_y, xx, xy, yy]
    }
}

fn of_each_pair(x: &Datum, y: &Datum) -> Option<ArrayRef> {
    let xs = values::<f64>(x);
    let ys = values::<f64>(y);
    let rows = xs.len().max(ys.len());
    let words = |x: f64, y: f64| Moments::of(x, y).words().map(|word| word.to_bits().to_le());
    let words: Vec<_> = match (xs, ys) {
        (&[x], _) => ys.iter().map(|&y| words(x, y)).collect(),
        (_, &[y]) => xs.iter().map(|&x| words(x, y)).collect(),
        _ => xs.iter().zip(ys).map(|(&x, &y)| words(x, y)).collect(),
    };
    let offsets = OffsetBuffer::from_repeated_length(Moments::BYTES, rows);
    Some(Arc::new(BinaryArray::new(offsets, Buffer::from_vec(words.into_flattened()), either_null(x, y))))
}

/// `n·Σxy − Σx·Σy` and its like. The second argument is how many of the two factors are y.
fn co_moment(r: Row) -> Result<Cell> {
    let moment = Moments::from_bytes(r.bytes(0)).and_then(|it| Some(it.count * it.products.get(r.int(1) as usize)?));
    checked_float(moment.ok_or_else(|| SqlError::unsupported("calling an internal function"))?, false, true)
}
