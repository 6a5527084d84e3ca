//! Chooses among the overloads of a system function. They differ only in taking an object by name or by number.

use model::{Layout, Result, Type};

use super::coercion::required;
use super::overload::no_such_function;
use super::{Coercion, coerce};
use crate::Expr;
use crate::system::{FunctionId, Signature, SystemFunction};

pub fn call_system_function(name: &str, overloads: &[(FunctionId, &Signature)], args: Vec<Expr>) -> Result<Expr> {
    let types: Vec<Type> = args.iter().map(Expr::ty).collect();
    let pairs = |signature: &Signature| types.iter().copied().zip(signature.parameters.iter().copied());
    let admits = |(_, signature): &&(FunctionId, &Signature)| {
        signature.parameters.len() == types.len()
            && pairs(signature).all(|(ty, parameter)| required(ty, parameter) == Some(Coercion::Implicit))
    };
    let fit = |(ty, parameter): (Type, Type)| match ty {
        _ if ty == parameter => 2,
        _ => usize::from(ty.layout() == Layout::Text && parameter.layout() == Layout::Text),
    };
    let best = overloads.iter().filter(admits).rev().max_by_key(|(_, each)| pairs(each).map(fit).sum::<usize>());
    let &(id, signature) = best.ok_or_else(|| no_such_function(name, &types))?;
    let args = args.into_iter().zip(signature.parameters).map(|(arg, &ty)| coerce(arg, ty, Coercion::Implicit));
    let function =
        Box::new(SystemFunction { meaning: signature.meaning, ..SystemFunction::new(id, name, signature.is_volatile) });
    Ok(Expr::SystemFunctionCall { function, args: args.collect::<Result<_>>()?, ty: signature.returns })
}
