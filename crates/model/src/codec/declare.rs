//! The macros that declare formats.
//!
//! A declaration expands to types of its own, which derive `minicbor`'s traits, and to the conversions between those
//! and the live type. There are two such types: `Borrowed` is written without a copy, and `Stored` is read.

use minicbor::{Decode, Decoder, Encode, Encoder};

use super::{Budget, DecodeError, EncodeError, Format, Write};

/// Declares a module's formats, and a test that compares a sample of each type and variant with its golden bytes.
///
/// ```text
/// formats! {
///     newtype Term(u64)                  // Encoded as the value inside.
///     struct TxnId { 0 => term: Term, 1 => sequence: u64 }
///     struct Rules { 0 => disabled: RuleSet; fired }    // Fields after `;` are not encoded, and read as defaults.
///     enum Site { 0 => Coordinator, 1 => Segment(0 => segment: SegmentId) }
///     custom RuleSet {}                  // Implements `Format` by hand.
///     call Prepare { 0 => txn: TxnId }   // A struct that implements `Call`.
/// }
/// ```
#[macro_export]
macro_rules! formats {
    ($($kind:ident $name:ident $body:tt)*) => {
        $($crate::declare_format!($kind $name $body);)*

        /// If this fails, read "Changing a format" in docs/formats.md before accepting the new bytes.
        #[test]
        fn golden_bytes() {
            let mut samples = $crate::codec::Samples::default();
            $($crate::add_samples!(samples $kind $name $body);)*
            insta::with_settings!({ omit_expression => true }, { insta::assert_snapshot!(samples.to_string()) });
        }
    };
}

/// Declares one format without golden bytes. Outside tests, use [`formats!`](crate::formats).
#[macro_export]
macro_rules! declare_format {
    (custom $name:ident {}) => {};

    (call $name:ident $body:tt) => {
        $crate::declare_format!(struct $name $body);
        impl $crate::codec::Message for $name {}
    };

    (newtype $name:ident($inner:ty)) => {
        const _: () = {
            use $crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};

            impl Format for $name {
                const IS_NULLABLE: bool = <$inner as Format>::IS_NULLABLE;

                fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> ::core::result::Result<(), EncodeError<W>> {
                    <$inner as Format>::encode(&self.0, encoder)
                }

                #[inline]
                fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> ::core::result::Result<Self, DecodeError> {
                    <$inner as Format>::decode(decoder, budget).map(Self)
                }

                #[inline]
                fn sample(sampler: &mut Sampler) -> Self {
                    Self(Format::sample(sampler))
                }
            }
        };
    };

    (struct $name:ident($($number:literal => $field:ident: $ty:ty),* $(,)?)) => {
        $crate::declare_format!(@record $name [$($number $field $ty,)*] [Self($($field),*)] [Self($($field),*)]);
    };

    (struct $name:ident { $($number:literal => $field:ident: $ty:ty),* $(,)? $(; $($local:ident),*)? }) => {
        $crate::declare_format!(@record $name [$($number $field $ty,)*]
            [Self { $($field,)* $($($local: _,)*)? }]
            [Self { $($field,)* $($($local: Default::default(),)*)? }]);
    };

    (@record $name:ident [$($number:literal $field:ident $ty:ty,)*] [$pattern:pat] [$value:expr]) => {
        #[allow(unused_imports)]
        const _: () = {
            use $crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Field, Format, Sampler, Write, minicbor};

            #[derive(minicbor::Encode)]
            struct Borrowed<'a> {
                $(#[n($number)] $field: Field<&'a $ty>,)*
                #[cbor(skip)]
                _lifetime: ::core::marker::PhantomData<&'a ()>,
            }

            #[derive(minicbor::Decode)]
            #[cbor(context_bound = "AsMut<Budget>")]
            struct Stored {
                $(#[n($number)] $field: Field<$ty>,)*
            }

            impl Format for $name {
                fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> ::core::result::Result<(), EncodeError<W>> {
                    let $pattern = self;
                    let borrowed = Borrowed { $($field: Field($field),)* _lifetime: ::core::marker::PhantomData };
                    minicbor::Encode::encode(&borrowed, encoder, &mut ())
                }

                fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> ::core::result::Result<Self, DecodeError> {
                    let Stored { $($field: Field($field),)* } = minicbor::Decode::decode(decoder, budget)?;
                    Ok($value)
                }

                #[inline]
                fn sample(_sampler: &mut Sampler) -> Self {
                    $(let $field = <$ty as Format>::sample(_sampler);)*
                    $value
                }
            }
        };
    };

    (enum $name:ident { $(
        $(#[$condition:meta])?
        $tag:literal => $variant:ident
        $(($($item_number:literal => $item:ident: $item_ty:ty),* $(,)?))?
        $({ $($number:literal => $field:ident: $ty:ty),* $(,)? })?
    ),* $(,)? }) => {
        #[allow(unused_imports, clippy::large_enum_variant, clippy::enum_variant_names)]
        const _: () = {
            use $crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Field, Format, Sampler, Write, minicbor};

            #[derive(minicbor::Encode)]
            #[cbor(flat)]
            enum Borrowed<'a> {$(
                $(#[$condition])?
                #[n($tag)]
                $variant {
                    $($(#[n($item_number)] $item: Field<&'a $item_ty>,)*)?
                    $($(#[n($number)] $field: Field<&'a $ty>,)*)?
                    #[cbor(skip)]
                    _lifetime: ::core::marker::PhantomData<&'a ()>,
                },
            )*}

            #[derive(minicbor::Decode)]
            #[cbor(flat, context_bound = "AsMut<Budget>")]
            enum Stored {$(
                $(#[$condition])?
                #[n($tag)]
                $variant {
                    $($(#[n($item_number)] $item: Field<$item_ty>,)*)?
                    $($(#[n($number)] $field: Field<$ty>,)*)?
                },
            )*}

            impl Format for $name {
                fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> ::core::result::Result<(), EncodeError<W>> {
                    let borrowed = match self {$(
                        $(#[$condition])?
                        Self::$variant $(($($item),*))? $({ $($field),* })? => Borrowed::$variant {
                            $($($item: Field($item),)*)?
                            $($($field: Field($field),)*)?
                            _lifetime: ::core::marker::PhantomData,
                        },
                    )*};
                    minicbor::Encode::encode(&borrowed, encoder, &mut ())
                }

                fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> ::core::result::Result<Self, DecodeError> {
                    match minicbor::Decode::decode(decoder, budget) {
                        $($(#[$condition])?
                        Ok(Stored::$variant { $($($item: Field($item),)*)? $($($field: Field($field),)*)? }) => {
                            Ok(Self::$variant $(($($item),*))? $({ $($field),* })?)
                        })*
                        Err(error) => Err($crate::codec::unknown_variant_is_fatal(error, stringify!($name))),
                    }
                }

                #[inline]
                fn sample(sampler: &mut Sampler) -> Self {
                    match sampler.variant() {
                        $($(#[$condition])?
                        $tag => Self::$variant
                            $(($(<$item_ty as Format>::sample(sampler)),*))?
                            $({ $($field: <$ty as Format>::sample(sampler)),* })?,)*
                        _ => unreachable!("every enum has a variant 0"),
                    }
                }
            }
        };
    };
}

#[doc(hidden)]
#[macro_export]
macro_rules! add_samples {
    ($samples:ident call $name:ident $body:tt) => {
        $crate::add_samples!($samples struct $name $body);
        $samples.add_call::<$name>();
    };
    ($samples:ident enum $name:ident { $(
        $(#[$condition:meta])? $tag:literal => $variant:ident $(($($items:tt)*))? $({ $($fields:tt)* })?
    ),* $(,)? }) => {
        $($(#[$condition])? $samples.add::<$name>(
            concat!(stringify!($name), "::", stringify!($variant)),
            stringify!($($($items)*)? $($($fields)*)?),
            $tag,
        );)*
    };
    ($samples:ident $kind:ident $name:ident $body:tt) => {
        $samples.add::<$name>(stringify!($name), stringify!($body), 0);
    };
}

/// Lets `minicbor`'s derived code reach a field through [`Format`], which types of other crates implement too.
pub struct Field<T>(pub T);

impl<C, T: Format> Encode<C> for Field<&T> {
    #[inline]
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), EncodeError<W>> {
        self.0.encode(encoder)
    }

    #[inline]
    fn is_nil(&self) -> bool {
        self.0.is_absent()
    }
}

impl<'b, C: AsMut<Budget>, T: Format> Decode<'b, C> for Field<T> {
    #[inline]
    fn decode(decoder: &mut Decoder<'b>, budget: &mut C) -> Result<Self, DecodeError> {
        T::decode(decoder, budget.as_mut()).map(Field)
    }

    #[inline]
    fn nil() -> Option<Self> {
        T::absent().map(Field)
    }
}

impl AsMut<Budget> for Budget {
    #[inline]
    fn as_mut(&mut self) -> &mut Budget {
        self
    }
}

/// `minicbor` reads an optional field as `None` if there is an unknown variant anywhere inside it. That would drop a
/// join's condition or a column's default in silence, so the error is changed to one that it passes on.
#[cold]
pub fn unknown_variant_is_fatal(error: DecodeError, name: &str) -> DecodeError {
    if error.is_unknown_variant() { DecodeError::message(format!("{name}: {error}")) } else { error }
}
