//! The formats of options, results, tuples, pointers and collections.
//!
//! A pointer is encoded as what it points to, every collection as an array, and a map as an array of pairs.
//! So a live type may change its kind of pointer or collection without changing its bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use minicbor::data::Type as CborType;

use super::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write, array_length};

impl<T: Format> Format for Option<T> {
    const IS_NULLABLE: bool = true;

    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        const { assert!(!T::IS_NULLABLE, "`Some(None)` would be read as `None`") };
        match self {
            Some(value) => value.encode(encoder),
            None => encoder.null().map(drop),
        }
    }

    #[inline]
    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        match decoder.datatype()? {
            CborType::Null => decoder.null().map(|()| None),
            _ => T::decode(decoder, budget).map(Some),
        }
    }

    fn sample(sampler: &mut Sampler) -> Self {
        sampler.nested()
    }

    fn absent() -> Option<Self> {
        Some(None)
    }

    fn is_absent(&self) -> bool {
        self.is_none()
    }
}

/// A result is an enum whose variant 0 is `Ok` and whose variant 1 is `Err`.
impl<T: Format, E: Format> Format for Result<T, E> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        match self {
            Ok(value) => value.encode(encoder.array(2)?.u8(0)?),
            Err(error) => error.encode(encoder.array(2)?.u8(1)?),
        }
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        match (array_length(decoder)?, decoder.u8()?) {
            (2, 0) => T::decode(decoder, budget).map(Ok),
            (2, 1) => E::decode(decoder, budget).map(Err),
            _ => Err(DecodeError::message("a result is malformed")),
        }
    }

    fn sample(sampler: &mut Sampler) -> Self {
        if sampler.variant() == 0 { Ok(T::sample(sampler)) } else { Err(E::sample(sampler)) }
    }
}

/// A tuple is a struct whose fields are numbered in order, so a later build can replace it with one that has more.
macro_rules! tuple {
    ($length:literal: $($index:tt $item:ident),*) => {
        #[allow(unused_variables, clippy::unused_unit)]
        impl<$($item: Format),*> Format for ($($item,)*) {
            fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
                encoder.array($length)?;
                $(self.$index.encode(encoder)?;)*
                Ok(())
            }

            #[inline]
            fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
                let unknown = array_length(decoder)?.checked_sub($length);
                let unknown = unknown.ok_or_else(|| DecodeError::message("a tuple is too short"))?;
                let tuple = ($($item::decode(decoder, budget)?,)*);
                (0..unknown).try_for_each(|_| decoder.skip())?;
                Ok(tuple)
            }

            fn sample(sampler: &mut Sampler) -> Self {
                ($($item::sample(sampler),)*)
            }
        }
    };
}

tuple!(0:);
tuple!(2: 0 A, 1 B);
tuple!(3: 0 A, 1 B, 2 C);

macro_rules! pointer {
    ($pointer:ident) => {
        impl<T: Format> Format for $pointer<T> {
            const IS_NULLABLE: bool = T::IS_NULLABLE;

            fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
                T::encode(self, encoder)
            }

            fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
                budget.allocate::<T>(1)?;
                budget.descend(|budget| T::decode(decoder, budget).map($pointer::new))
            }

            fn sample(sampler: &mut Sampler) -> Self {
                $pointer::new(T::sample(sampler))
            }
        }
    };
}

pointer!(Box);
pointer!(Arc);

pub(super) fn encode_items<'a, T: Format + 'a, W: Write>(
    mut items: impl ExactSizeIterator<Item = &'a T>,
    encoder: &mut Encoder<W>,
) -> Result<(), EncodeError<W>> {
    encoder.array(items.len() as u64)?;
    items.try_for_each(|item| item.encode(encoder))
}

pub(super) fn decode_items<T: Format>(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Vec<T>, DecodeError> {
    let length = array_length(decoder)?;
    budget.descend(|budget| {
        budget.allocate::<T>(length)?;
        let mut items = Vec::with_capacity(length);
        for _ in 0..length {
            items.push(T::decode(decoder, budget)?);
        }
        Ok(items)
    })
}

/// Decodes the items of a tree, and makes room for moving them into it. Its nodes may be half empty, and a persistent
/// tree's first node has its full size however few items there are.
fn decode_tree<T: Format, C: FromIterator<T>>(
    decoder: &mut Decoder<'_>,
    budget: &mut Budget,
) -> Result<C, DecodeError> {
    const ITEMS_PER_NODE: usize = 64;
    let items = decode_items::<T>(decoder, budget)?;
    if !items.is_empty() {
        budget.make_room((2 * items.len()).max(ITEMS_PER_NODE) * size_of::<T>())?;
    }
    Ok(C::from_iter(items))
}

impl<T: Format> Format for Vec<T> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        T::encode_list(self, encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        T::decode_list(decoder, budget)
    }

    fn sample(sampler: &mut Sampler) -> Self {
        sampler.nested().into_iter().collect()
    }

    fn unset() -> Option<Self> {
        Some(Self::default())
    }

    fn is_unset(&self) -> bool {
        self.is_empty()
    }
}

impl<T: Format> Format for Arc<[T]> {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        T::encode_list(self, encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        let items = T::decode_list(decoder, budget)?;
        budget.make_room(size_of_val(items.as_slice()))?;
        Ok(Arc::from(items))
    }

    fn sample(sampler: &mut Sampler) -> Self {
        Vec::sample(sampler).into()
    }

    fn unset() -> Option<Self> {
        Some(Self::default())
    }

    fn is_unset(&self) -> bool {
        self.is_empty()
    }
}

impl<T: Format, const N: usize> Format for [T; N] {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        T::encode_list(self, encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        T::decode_list(decoder, budget)?.try_into().map_err(|_| DecodeError::message("an array has the wrong length"))
    }

    fn sample(sampler: &mut Sampler) -> Self {
        std::array::from_fn(|_| T::sample(sampler))
    }
}

macro_rules! collection {
    ($collection:ident, $($bounds:tt)*) => {
        impl<T: Format + $($bounds)*> Format for $collection<T> {
            fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
                encode_items(self.iter(), encoder)
            }

            fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
                decode_tree::<T, Self>(decoder, budget)
            }

            fn sample(sampler: &mut Sampler) -> Self {
                Self::from_iter(sampler.nested::<T>())
            }

            fn unset() -> Option<Self> {
                Some(Self::default())
            }

            fn is_unset(&self) -> bool {
                self.is_empty()
            }
        }
    };
}

collection!(Vector, Clone);
collection!(OrdSet, Clone + Ord);

macro_rules! map {
    ($map:ident) => {
        impl<K: Format + Clone + Ord, V: Format + Clone> Format for $map<K, V> {
            fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
                encoder.array(self.len() as u64)?;
                self.iter().try_for_each(|(key, value)| {
                    key.encode(encoder.array(2)?)?;
                    value.encode(encoder)
                })
            }

            fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
                decode_tree::<(K, V), Self>(decoder, budget)
            }

            fn sample(sampler: &mut Sampler) -> Self {
                Self::from_iter(sampler.nested::<(K, V)>())
            }

            fn unset() -> Option<Self> {
                Some(Self::default())
            }

            fn is_unset(&self) -> bool {
                self.is_empty()
            }
        }
    };
}

map!(BTreeMap);
map!(OrdMap);
