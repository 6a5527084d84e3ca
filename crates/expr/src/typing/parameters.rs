//! Learns the types of untyped parameters from the coercions that are applied to them.
//!
//! As in PostgreSQL, the first coercion decides. Any code that builds an expression may apply one, and the expression may
//! then be put aside or dropped. So [`coerce`](super::coerce) itself notes the type, for the thread that is binding.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::marker::PhantomData;

use model::Type;

#[derive(Default)]
struct Types {
    decided: BTreeMap<u16, Type>,
    /// Those from the parts that PostgreSQL reads last. They count only where no other part decides.
    of_last_parts: BTreeMap<u16, Type>,
    is_in_last_part: bool,
}

thread_local! {
    static INFERRED: RefCell<Option<Types>> = const { RefCell::new(None) };
}

/// While it lasts, this thread's coercions of parameters are noted.
pub struct ParameterInference {
    /// Those of a statement whose binding has led to this one's.
    outer: Option<Types>,
    _not_send: PhantomData<*const ()>,
}

impl ParameterInference {
    pub fn begin() -> Self {
        Self { outer: INFERRED.replace(Some(Types::default())), _not_send: PhantomData }
    }

    /// The type that a parameter has taken since the innermost inference began.
    pub fn type_of(number: u16) -> Option<Type> {
        INFERRED.with_borrow(|types| {
            let Types { decided, of_last_parts, is_in_last_part } = types.as_ref()?;
            decided.get(&number).or(of_last_parts.get(&number).filter(|_| *is_in_last_part)).copied()
        })
    }

    /// Runs `bind` as if it came after every other part of the statement.
    pub fn as_last_part<T>(bind: impl FnOnce() -> T) -> T {
        let set = |is_last| {
            INFERRED.with_borrow_mut(|types| {
                types.as_mut().is_some_and(|it| std::mem::replace(&mut it.is_in_last_part, is_last))
            })
        };
        let outer = set(true);
        let bound = bind();
        set(outer);
        bound
    }

    pub(super) fn note(number: u16, ty: Type) {
        INFERRED.with_borrow_mut(|types| {
            if let Some(types) = types {
                let types = if types.is_in_last_part { &mut types.of_last_parts } else { &mut types.decided };
                types.entry(number).or_insert(ty.unconstrained());
            }
        });
    }
}

impl Drop for ParameterInference {
    fn drop(&mut self) {
        INFERRED.set(self.outer.take());
    }
}
