//! The macros that declare formats.
//!
//! A declaration expands to types of its own, which derive `minicbor`'s traits, and to the conversions between those
//! and the live type. There are two such types: `Borrowed` is written without a copy, and `Stored` is read.

use minicbor::data::Type as CborType;
use minicbor::{Decode, Decoder, Encode, Encoder};

use super::{Budget, DecodeError, EncodeError, Format, Write};
use crate::version::{self, FormatVersion};

/// Declares a module's formats, and a test that compares the released ones with their golden bytes.
///
/// ```text
/// formats! {
///     newtype Term(u64)                  // Encoded as the value inside.
///     struct TxnId { 0 => term: Term, 1 => sequence: u64 }
///     struct Rules { 0 => disabled: RuleSet; fired }    // Fields after `;` are not encoded, and read as defaults.
///     enum Site { 0 => Coordinator, 1 => Segment(0 => segment: SegmentId) }
///     enum Expr { 0 => Call { 0 => function: Function } then resolve }    // `resolve` finishes what was read.
///     custom RuleSet {}                  // Implements `Format` by hand.
///     call Prepare { 0 => txn: TxnId }   // A struct that implements `Call`.
/// }
/// ```
///
/// A field, a variant or a call that is added after the first release is marked with its version. A new type is not.
///
/// ```text
/// struct Scan { 0 => table: TableRef, #[since(V2)] 1 => is_lazy: bool, #[advisory(V2)] 2 => estimate: u64 }
/// enum Site { 0 => Coordinator, #[since(V2)] 1 => Standby }
/// #[since(V2)] call Expand {}
/// ```
///
/// Until the cluster version allows it, encoding refuses what is marked `since`, and leaves out what is `advisory`.
/// What is `skippable` is sent at every version, and an earlier build skips it.
/// A marked field that is [unset](Format::unset) is always allowed, and a reader finds a missing one unset.
#[macro_export]
macro_rules! formats {
    ($($(#[since($since:ident)])? $kind:ident $name:ident $body:tt)*) => {
        $($crate::declare_format!($(#[since($since)])? $kind $name $body);)*

        /// If this fails, read "Changing a format" in docs/formats.md.
        #[test]
        fn golden_bytes() {
            let samples_at = |version| {
                let mut samples = $crate::codec::Samples::at(version);
                $($crate::add_samples!(samples [$($since)?] $kind $name $body);)*
                samples
            };
            let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../", file!());
            for (name, text) in $crate::codec::check_golden_bytes(source, module_path!(), samples_at) {
                insta::with_settings!({ omit_expression => true }, { insta::assert_snapshot!(name, text) });
            }
        }
    };
}

/// Declares one format without golden bytes. Outside tests, use [`formats!`](crate::formats).
#[macro_export]
macro_rules! declare_format {
    (custom $name:ident {}) => {};

    ($(#[since($since:ident)])? call $name:ident $body:tt) => {
        $crate::declare_format!(struct $name $body);
        impl $crate::codec::Message for $name {
            const SINCE: $crate::version::FormatVersion = $crate::since!($($since)?);
        }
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

                fn unset() -> Option<Self> {
                    <$inner as Format>::unset().map(Self)
                }

                fn is_unset(&self) -> bool {
                    <$inner as Format>::is_unset(&self.0)
                }
            }
        };
    };

    (struct $name:ident($($(#[$mark:ident($field_since:ident)])? $number:literal => $field:ident: $ty:ty),* $(,)?)) => {
        $crate::declare_format!(@record $name [$([$($mark $field_since)?] $number $field $ty,)*] [Self($($field),*)] [Self($($field),*)]);
    };

    (struct $name:ident { $($(#[$mark:ident($field_since:ident)])? $number:literal => $field:ident: $ty:ty),* $(,)? $(; $($local:ident),*)? }) => {
        $crate::declare_format!(@record $name [$([$($mark $field_since)?] $number $field $ty,)*]
            [Self { $($field,)* $($($local: _,)*)? }]
            [Self { $($field,)* $($($local: Default::default(),)*)? }]);
    };

    (@record $name:ident [$([$($mark:ident $field_since:ident)?] $number:literal $field:ident $ty:ty,)*] [$pattern:pat] [$value:expr]) => {
        #[allow(unused_imports)]
        const _: () = {
            use $crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Field, Format, Sampler, Write, minicbor};

            #[derive(minicbor::Encode)]
            struct Borrowed<'a> {
                $(#[n($number)] $field: $crate::field!(&'a $ty $(, $mark $field_since)?),)*
                #[cbor(skip)]
                _lifetime: ::core::marker::PhantomData<&'a ()>,
            }

            #[derive(minicbor::Decode)]
            #[cbor(context_bound = "AsMut<Budget>")]
            struct Stored {
                $(#[n($number)] $field: $crate::field!($ty $(, $mark $field_since)?),)*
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
                    $(let $field = _sampler.field::<$ty>($crate::since!($($field_since)?));)*
                    $value
                }
            }
        };
    };

    (enum $name:ident { $(
        $(#[cfg($condition:meta)])? $(#[since($since:ident)])?
        $tag:literal => $variant:ident
        $(($($(#[$item_mark:ident($item_since:ident)])? $item_number:literal => $item:ident: $item_ty:ty),* $(,)?))?
        $({ $($(#[$mark:ident($field_since:ident)])? $number:literal => $field:ident: $ty:ty),* $(,)? })?
        $(then $finish:ident)?
    ),* $(,)? }) => {
        #[allow(unused_imports, clippy::large_enum_variant, clippy::enum_variant_names)]
        const _: () = {
            use $crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Field, Format, Sampler, Write, minicbor};

            #[derive(minicbor::Encode)]
            #[cbor(flat)]
            enum Borrowed<'a> {$(
                $(#[cfg($condition)])?
                #[n($tag)]
                $variant {
                    $($(#[n($item_number)] $item: $crate::field!(&'a $item_ty $(, $item_mark $item_since)?),)*)?
                    $($(#[n($number)] $field: $crate::field!(&'a $ty $(, $mark $field_since)?),)*)?
                    #[cbor(skip)]
                    _lifetime: ::core::marker::PhantomData<&'a ()>,
                },
            )*}

            #[derive(minicbor::Decode)]
            #[cbor(flat, context_bound = "AsMut<Budget>")]
            enum Stored {$(
                $(#[cfg($condition)])?
                #[n($tag)]
                $variant {
                    $($(#[n($item_number)] $item: $crate::field!($item_ty $(, $item_mark $item_since)?),)*)?
                    $($(#[n($number)] $field: $crate::field!($ty $(, $mark $field_since)?),)*)?
                },
            )*}

            impl Format for $name {
                fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> ::core::result::Result<(), EncodeError<W>> {
                    let borrowed = match self {$(
                        $(#[cfg($condition)])?
                        Self::$variant $(($($item),*))? $({ $($field),* })? => {
                            $($crate::codec::require::<W>($crate::since!($since), stringify!($variant))?;)?
                            Borrowed::$variant {
                                $($($item: Field($item),)*)?
                                $($($field: Field($field),)*)?
                                _lifetime: ::core::marker::PhantomData,
                            }
                        }
                    )*};
                    minicbor::Encode::encode(&borrowed, encoder, &mut ())
                }

                fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> ::core::result::Result<Self, DecodeError> {
                    match minicbor::Decode::decode(decoder, budget) {
                        $($(#[cfg($condition)])?
                        Ok(Stored::$variant { $($($item: Field($item),)*)? $($($field: Field($field),)*)? }) => {
                            $($crate::codec::note_version($crate::since!($since))?;)?
                            Ok(Self::$variant $(($($item),*))? $({ $($field),* })?)$(.map($finish))?
                        })*
                        Err(error) => Err($crate::codec::unknown_variant_is_fatal(error, stringify!($name))),
                    }
                }

                #[inline]
                fn sample(sampler: &mut Sampler) -> Self {
                    match sampler.variant() {
                        $($(#[cfg($condition)])?
                        $tag => Self::$variant
                            $(($(sampler.field::<$item_ty>($crate::since!($($item_since)?))),*))?
                            $({ $($field: sampler.field::<$ty>($crate::since!($($field_since)?))),* })?,)*
                        _ => unreachable!("every enum has a variant 0"),
                    }
                }
            }
        };
    };
}

/// The version in a mark, or the first if there is no mark.
#[doc(hidden)]
#[macro_export]
macro_rules! since {
    () => {
        $crate::version::FormatVersion::FIRST
    };
    ($since:ident) => {
        $crate::version::FormatVersion::$since
    };
}

/// The [`Field`] for a type and its mark.
#[doc(hidden)]
#[macro_export]
macro_rules! field {
    ($ty:ty) => { $crate::codec::Field<$ty, { $crate::since!().0 }, false> };
    ($ty:ty, skippable $since:ident) => { $crate::codec::Field<$ty, 0, true> };
    ($ty:ty, since $since:ident) => { $crate::codec::Field<$ty, { $crate::since!($since).0 }, false> };
    ($ty:ty, advisory $since:ident) => { $crate::codec::Field<$ty, { $crate::since!($since).0 }, true> };
}

#[doc(hidden)]
#[macro_export]
macro_rules! add_samples {
    ($samples:ident [$($since:ident)?] call $name:ident $body:tt) => {
        $samples.add_call::<$name>(stringify!($name), stringify!($body));
    };
    ($samples:ident [] enum $name:ident { $(
        $(#[cfg($condition:meta)])? $(#[since($since:ident)])?
        $tag:literal => $variant:ident $(($($items:tt)*))? $({ $($fields:tt)* })? $(then $finish:ident)?
    ),* $(,)? }) => {$(
        $(#[cfg($condition)])?
        $samples.add_variant::<$name>(
            concat!(stringify!($name), "::", stringify!($variant)),
            stringify!($($($items)*)? $($($fields)*)?),
            $tag,
            $crate::since!($($since)?),
        );
    )*};
    ($samples:ident [] $kind:ident $name:ident $body:tt) => {
        $samples.add::<$name>(stringify!($name), stringify!($body));
    };
}

/// Lets `minicbor`'s derived code reach a field through [`Format`], which types of other crates implement too.
/// It also holds back a field that was added in version `SINCE`, until the cluster version allows it.
/// A skippable field counts as an advisory one of version 0, which every cluster allows.
pub struct Field<T, const SINCE: u16, const IS_ADVISORY: bool>(pub T);

impl<T, const SINCE: u16, const IS_ADVISORY: bool> Field<T, SINCE, IS_ADVISORY> {
    const IS_ADDED: bool = SINCE != FormatVersion::FIRST.0;
}

impl<C, T: Format, const SINCE: u16, const IS_ADVISORY: bool> Encode<C> for Field<&T, SINCE, IS_ADVISORY> {
    #[inline]
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), EncodeError<W>> {
        if Self::IS_ADDED {
            if Encode::<C>::is_nil(self) {
                return encoder.null().map(drop);
            }
            require::<W>(FormatVersion(SINCE), "this feature")?;
        }
        self.0.encode(encoder)
    }

    #[inline]
    fn is_nil(&self) -> bool {
        if Self::IS_ADDED {
            self.0.is_unset() || IS_ADVISORY && !version::allows(FormatVersion(SINCE))
        } else {
            self.0.is_absent()
        }
    }
}

impl<'b, C: AsMut<Budget>, T: Format, const SINCE: u16, const IS_ADVISORY: bool> Decode<'b, C>
    for Field<T, SINCE, IS_ADVISORY>
{
    #[inline]
    fn decode(decoder: &mut Decoder<'b>, budget: &mut C) -> Result<Self, DecodeError> {
        if !Self::IS_ADDED {
            return T::decode(decoder, budget.as_mut()).map(Field);
        }
        if decoder.datatype()? == CborType::Null {
            decoder.null()?;
            return T::unset().map(Field).ok_or_else(|| DecodeError::message("a field is missing"));
        }
        let value = T::decode(decoder, budget.as_mut())?;
        note_version(FormatVersion(SINCE))?;
        Ok(Field(value))
    }

    #[inline]
    fn nil() -> Option<Self> {
        if Self::IS_ADDED { T::unset() } else { T::absent() }.map(Field)
    }
}

pub fn require<W: Write>(since: FormatVersion, feature: &str) -> Result<(), EncodeError<W>> {
    version::require(since, feature).map_err(EncodeError::<W>::custom)
}

/// Whoever wrote a form knew that the cluster version allowed it. So its reader may store it or pass it on, even if no
/// heartbeat has yet told of the raise.
pub fn note_version(since: FormatVersion) -> Result<(), DecodeError> {
    version::activate(since).map_err(DecodeError::custom)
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
