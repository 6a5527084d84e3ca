//! The formats of numbers, strings, times and bitmaps.

use std::num::NonZeroU32;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use roaring::RoaringBitmap;

use super::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};

/// Implements [`Format`] from three expressions: one encodes, one decodes, and one makes a sample from a number.
macro_rules! scalar {
    ($ty:ty, |$value:ident, $encoder:ident| $encode:expr, |$decoder:ident $(, $budget:ident)?| $decode:expr, |$n:ident| $sample:expr
     $(, unset $unset:expr)?) => {
        impl Format for $ty {
            #[inline]
            fn encode<W: Write>(&self, $encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
                let $value = self;
                $encode.map(drop)
            }

            #[inline]
            fn decode($decoder: &mut Decoder<'_>, _budget: &mut Budget) -> Result<Self, DecodeError> {
                $(let $budget = _budget;)?
                $decode
            }

            fn sample(sampler: &mut Sampler) -> Self {
                let $n = sampler.number();
                $sample
            }

            $(
                fn unset() -> Option<Self> {
                    Some($unset)
                }

                fn is_unset(&self) -> bool {
                    *self == $unset
                }
            )?
        }
    };
}

scalar!(bool, |value, e| e.bool(*value), |d| d.bool(), |n| n % 2 == 1, unset bool::default());
scalar!(u16, |value, e| e.u16(*value), |d| d.u16(), |n| n.into(), unset 0);
scalar!(u32, |value, e| e.u32(*value), |d| d.u32(), |n| n.into(), unset 0);
scalar!(u64, |value, e| e.u64(*value), |d| d.u64(), |n| n.into(), unset 0);
scalar!(usize, |value, e| e.u64(*value as u64), |d| d.decode(), |n| n.into(), unset 0);
scalar!(i32, |value, e| e.i32(*value), |d| d.i32(), |n| -i32::from(n), unset 0);
scalar!(i64, |value, e| e.i64(*value), |d| d.i64(), |n| -i64::from(n), unset 0);
scalar!(i128, |value, e| e.i128(*value), |d| d.i128(), |n| -i128::from(n) << 64);
scalar!(f64, |value, e| e.f64(*value), |d| d.f64(), |n| n.into());
scalar!(NonZeroU32, |value, e| e.u32(value.get()), |d| d.decode(), |n| NonZeroU32::MIN.saturating_add(n.into()));
scalar!(String, |value, e| e.str(value), |d, budget| with_room(d.str()?, budget).map(String::from), |n| format!("s{n}"), unset String::new());
scalar!(Arc<str>, |value, e| e.str(value), |d, budget| with_room(d.str()?, budget).map(Arc::from), |n| format!("s{n}")
    .into());
scalar!(Bytes, |value, e| e.bytes(value), |d, budget| with_room(d.bytes()?, budget).map(Bytes::copy_from_slice), |n| {
    vec![n].into()
});
scalar!(
    PathBuf,
    |value, e| e.bytes(value.as_os_str().as_bytes()),
    |d, budget| Ok(std::ffi::OsStr::from_bytes(with_room(d.bytes()?, budget)?).into()),
    |n| format!("s{n}").into()
);
// A bitmap is in Roaring's portable format, which is specified apart from any library.
scalar!(RoaringBitmap, |value, e| encode_bitmap(value, e), |d, budget| decode_bitmap(d.bytes()?, budget), |n| {
    RoaringBitmap::from([n.into()])
});

/// Makes room for a copy of this part of the input.
#[inline]
fn with_room<'a, T: ?Sized>(part: &'a T, budget: &mut Budget) -> Result<&'a T, DecodeError> {
    budget.make_room(size_of_val(part)).map(|()| part)
}

fn decode_bitmap(bytes: &[u8], budget: &mut Budget) -> Result<RoaringBitmap, DecodeError> {
    // A container takes six bytes of input at least, and about fifty of memory besides its contents.
    let containers = (bytes.len() / 6).min(1 << 16);
    budget.make_room(bytes.len() + 50 * containers)?;
    RoaringBitmap::deserialize_from(bytes).map_err(DecodeError::message)
}

fn encode_bitmap<W: Write>(bitmap: &RoaringBitmap, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
    struct Adapter<'a, W>(&'a mut W);

    impl<W: Write> std::io::Write for Adapter<'_, W> {
        #[inline]
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0.write_all(bytes).map(|()| bytes.len()).map_err(|_| std::io::ErrorKind::WriteZero.into())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    encoder.bytes_len(bitmap.serialized_size() as u64)?;
    bitmap.serialize_into(Adapter(encoder.writer_mut())).map_err(EncodeError::<W>::message)
}

impl Format for u8 {
    #[inline]
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        encoder.u8(*self).map(drop)
    }

    #[inline]
    fn decode(decoder: &mut Decoder<'_>, _: &mut Budget) -> Result<Self, DecodeError> {
        decoder.u8()
    }

    fn sample(sampler: &mut Sampler) -> Self {
        sampler.number()
    }

    fn unset() -> Option<Self> {
        Some(0)
    }

    fn is_unset(&self) -> bool {
        *self == 0
    }

    fn encode_list<W: Write>(items: &[u8], encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        encoder.bytes(items).map(drop)
    }

    fn decode_list(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Vec<u8>, DecodeError> {
        with_room(decoder.bytes()?, budget).map(<[u8]>::to_vec)
    }
}

/// A duration is its seconds and its nanoseconds.
impl Format for Duration {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        (self.as_secs(), self.subsec_nanos()).encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        match Format::decode(decoder, budget)? {
            (seconds, nanos @ 0..1_000_000_000) => Ok(Duration::new(seconds, nanos)),
            _ => Err(DecodeError::message("a duration is out of range")),
        }
    }

    fn sample(sampler: &mut Sampler) -> Self {
        Duration::new(u64::sample(sampler), u32::sample(sampler))
    }
}

/// A time is the duration since 1970.
impl Format for SystemTime {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        self.duration_since(SystemTime::UNIX_EPOCH).map_err(EncodeError::<W>::message)?.encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        let time = SystemTime::UNIX_EPOCH.checked_add(Duration::decode(decoder, budget)?);
        time.ok_or_else(|| DecodeError::message("a time is out of range"))
    }

    fn sample(sampler: &mut Sampler) -> Self {
        SystemTime::UNIX_EPOCH + Duration::sample(sampler)
    }
}
