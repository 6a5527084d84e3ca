//! Which routine a call means, and the types of its arguments and its result.

use std::sync::Arc;

use expr::{Coercion, Expr};
use itertools::Itertools;
use model::catalog::{Catalog, Parameter, Privileges, Returns, Routine, SignatureType, TableColumn};
use model::{ColumnNumber, Registry, Result, SqlError, SqlState, Type};
use plan::Modifier;

use super::borrowed::is_borrowed;
use crate::binder::Binder;
use crate::invocation::Callee;
use crate::node_id::NodeId;
use crate::scalar::{no_such_function, round_time};
use crate::syntax::{ast, syntax_error};
use crate::variables::{Collation, DeclaredType};

/// PostgreSQL has these for a `char(n)`, and passes one to any other function as a text.
const DECLARED_FOR_CHAR: [&str; 7] =
    ["length", "char_length", "character_length", "octet_length", "text", "max", "min"];

pub(super) enum Resolved {
    BuiltIn(Expr),
    Routine(Call),
}

pub(super) struct Call {
    pub callee: Callee,
    /// One for each input parameter, of its type.
    pub arguments: Vec<Expr>,
    pub is_made_once: bool,
    pub output_arguments: Vec<Option<usize>>,
}

/// A routine that can take a call's arguments.
struct Candidate {
    routine: Arc<Routine>,
    /// The position of its schema in the search path.
    place: usize,
    /// The position of the parameter that takes each argument.
    positions: Vec<usize>,
    element: Option<Type>,
}

impl DeclaredType {
    pub fn plain(ty: Type) -> Self {
        Self { ty, second_digits: None, collation: None, domain: None }
    }

    /// That of a query's column.
    pub fn of_column(ty: Type, modifier: Option<Modifier>, collation: Collation) -> Self {
        let Modifier { ty, second_digits, domain } = modifier.unwrap_or(Modifier::plain(ty.unconstrained(), None));
        Self { ty, second_digits, collation: Some(collation), domain }
    }

    /// Casts as an assignment does.
    pub fn assign(self, value: Expr) -> Result<Expr> {
        round_time(expr::coerce(value, self.ty, Coercion::Assignment)?, self.second_digits)
    }
}

/// A column has an empty name if it is to be named after the function.
pub fn callee_of(catalog: &Catalog, routine: &Arc<Routine>, element: Option<Type>) -> Result<Callee> {
    let is_row = routine.is_procedure || routine.outputs().count() > 1;
    let output = |(number, parameter): (usize, &Parameter)| {
        let name = if is_row && parameter.name.is_empty() { format!("column{number}") } else { parameter.name.clone() };
        Ok((name, parameter.ty.given(element)?))
    };
    let columns = match routine.returns {
        Returns::Value(ty) => vec![(String::new(), ty.given(element)?)],
        Returns::Outputs => (1..).zip(routine.outputs()).map(output).collect::<Result<_>>()?,
        Returns::Row(relation) => catalog.row_columns(relation)?.iter().map(|it| (it.name.clone(), it.ty)).collect(),
    };
    Ok(Callee { routine: routine.clone(), element, collation: Collation::Default, zero_based: Vec::new(), columns })
}

/// A parameter as a column, so that its default is stored and bound as a column's is.
pub(crate) fn as_column(parameter: &Parameter, ty: Type) -> TableColumn {
    TableColumn { default: parameter.default.clone(), ..TableColumn::new(ColumnNumber(0), &parameter.name, ty) }
}

impl Candidate {
    fn of(routine: Arc<Routine>, place: usize, names: &[Option<&str>], types: &[Type]) -> Option<Self> {
        // CALL has an argument for each output parameter too.
        let is_passed = |position: &usize| routine.is_procedure || routine.parameters[*position].is_input();
        let passed: Vec<_> = (0..routine.parameters.len()).filter(is_passed).collect();
        let position_of = |(argument, name): (usize, &Option<&str>)| match name {
            Some(name) => passed.iter().copied().find(|position| routine.parameters[*position].name == *name),
            None => passed.get(argument).copied(),
        };
        let positions: Vec<_> = names.iter().enumerate().map(position_of).collect::<Option<_>>()?;
        let is_supplied = |position: &usize| positions.contains(position) || routine.parameters[*position].is_optional;
        if !positions.iter().all_unique() || !passed.iter().all(is_supplied) {
            return None;
        }
        let mut element = None;
        for (&position, ty) in positions.iter().zip(types).filter(|(_, ty)| **ty != Type::Unknown) {
            let chosen = match routine.parameters[position].ty {
                SignatureType::Exact(parameter) | SignatureType::Domain(_, parameter) => {
                    match expr::is_passable(*ty, parameter) {
                        true => continue,
                        false => return None,
                    }
                }
                SignatureType::AnyElement => ty.unconstrained(),
                SignatureType::AnyArray => ty.element()?.unconstrained(),
            };
            if *element.get_or_insert(chosen) != chosen {
                return None;
            }
        }
        Some(Self { routine, place, positions, element })
    }

    /// The type that it wants for an argument, which is `Unknown` if it is polymorphic.
    fn wanted(&self, argument: usize) -> Type {
        match self.routine.parameters[self.positions[argument]].ty {
            SignatureType::Exact(ty) | SignatureType::Domain(_, ty) => ty,
            SignatureType::AnyElement | SignatureType::AnyArray => Type::Unknown,
        }
    }

    fn exact_matches(&self, types: &[Type]) -> usize {
        let is_exact = |(argument, ty): &(usize, &Type)| is_exact(**ty, self.wanted(*argument));
        types.iter().enumerate().filter(is_exact).count()
    }

    /// Whether no built-in function of that name can suit the arguments better.
    fn is_closest(&self, name: &str, types: &[Type]) -> bool {
        types.iter().enumerate().all(|(argument, &ty)| match (ty, self.wanted(argument)) {
            (Type::Unknown | Type::Varchar(_), Type::Text) => true,
            (Type::Char(_), Type::Text) => !DECLARED_FOR_CHAR.contains(&name),
            (Type::Unknown, Type::Reg(Registry::Class)) => matches!(name, "nextval" | "currval" | "setval"),
            (Type::Reg(_), Type::Oid) => is_declared_for_oid(name),
            (_, Type::Unknown) => ty != Type::Unknown && takes_any_type(name, types),
            (_, wanted) => is_exact(ty, wanted),
        })
    }
}

/// Whether PostgreSQL's function takes a plain `oid`. Others, such as `pg_relation_size`, take a `regclass`.
fn is_declared_for_oid(name: &str) -> bool {
    name.starts_with("pg_get_")
        || name == "format_type"
        || ["_description", "_privilege", "_is_visible"].iter().any(|end| name.ends_with(end))
}

fn is_exact(argument: Type, parameter: Type) -> bool {
    argument != Type::Unknown && argument.oid() == parameter.oid()
}

fn best_of(name: &str, mut candidates: Vec<Candidate>, types: &[Type]) -> Result<Option<Candidate>> {
    let wanted = |candidate: &Candidate| (0..types.len()).map(|argument| candidate.wanted(argument)).collect_vec();
    let all: Vec<_> = candidates.iter().map(|candidate| (wanted(candidate), candidate.place)).collect();
    candidates.retain(|it| !all.iter().any(|(other, place)| *place < it.place && *other == wanted(it)));
    let most = candidates.iter().map(|candidate| candidate.exact_matches(types)).max();
    candidates.retain(|candidate| Some(candidate.exact_matches(types)) == most);
    expr::keep_best_overloads(&mut candidates, types, Candidate::wanted);
    if candidates.len() > 1 {
        let message = format!("function {name}({}) is not unique", types.iter().join(", "));
        return Err(
            SqlError::new(SqlState::AMBIGUOUS_FUNCTION, message).hint("You might need to add explicit type casts.")
        );
    }
    Ok(candidates.pop())
}

/// The types that a built-in function takes, as far as its bound call shows them.
fn built_in_parameters(built_in: &Expr, name: &str, types: &[Type]) -> Vec<Type> {
    // No built-in function takes a varchar, though one is passed for a text as it is.
    let parameter = |ty: Type| if matches!(ty, Type::Varchar(_)) { Type::Text } else { ty };
    match (name, types, built_in) {
        // In PostgreSQL these are syntax, take any type, or are a cast that is tried when no function is found.
        ("coalesce" | "pg_typeof", ..) => Vec::new(),
        // PostgreSQL has these for just this type, where the call here is bound as one of a text.
        ("length" | "char_length" | "character_length", [Type::Char(_)], _) | ("int4", [Type::InternalChar], _) => {
            types.to_vec()
        }
        ("bool" | "int2" | "int4" | "int8" | "float4" | "float8" | "date" | "timestamptz", [ty], _) => {
            if ty.is_string() || *ty == Type::Unknown { Vec::new() } else { vec![*ty] }
        }
        ("text", [Type::Bool | Type::Char(_) | Type::Name | Type::InternalChar], _) => types.to_vec(),
        ("text", ..) => Vec::new(),
        (_, _, Expr::Call { args, .. } | Expr::SystemFunctionCall { args, .. }) => {
            // PostgreSQL declares a `regclass` for many that take an `oid` here.
            let declared = |(position, arg): (usize, &Expr)| match (types.get(position), arg.ty()) {
                (Some(&given @ Type::Reg(_)), Type::Oid) => given,
                (_, ty) => parameter(ty),
            };
            args.iter().enumerate().map(declared).collect()
        }
        _ => types.iter().map(|ty| if *ty == Type::Unknown { Type::Text } else { parameter(*ty) }).collect(),
    }
}

/// Whether PostgreSQL's function is polymorphic for these arguments, so that a user's for just their types comes first.
fn takes_any_type(name: &str, types: &[Type]) -> bool {
    match name {
        "concat" | "concat_ws" | "to_json" | "to_jsonb" | "cardinality" | "num_nulls" | "num_nonnulls" => true,
        "unnest" | "generate_subscripts" => true,
        "format" => types.len() > 1,
        "quote_literal" | "quote_nullable" => types != [Type::Text],
        _ => name.starts_with("array_") || name.starts_with("json_build_") || name.starts_with("jsonb_build_"),
    }
}

/// Whether PostgreSQL would take a user's function, although a built-in one can take the arguments too.
/// Of two with the same parameters, it takes the one that is earlier on the search path.
fn beats_built_in(
    candidate: &Candidate,
    is_earlier: bool,
    built_in: &Expr,
    name: &str,
    types: &[Type],
) -> Result<bool> {
    if is_earlier && candidate.is_closest(name, types) {
        return Ok(true);
    }
    if !types.is_empty() && candidate.exact_matches(types) == types.len() && takes_any_type(name, types) {
        return Ok(true);
    }
    let taken = built_in_parameters(built_in, name, types);
    let has_same_parameters =
        (0..types.len()).all(|it| taken.get(it).is_some_and(|ty| is_exact(candidate.wanted(it), *ty)));
    if has_same_parameters {
        return Ok(is_earlier);
    }
    let pairs = || types.iter().zip(&taken);
    if pairs().filter(|(ty, taken)| is_exact(**ty, **taken) || **ty == Type::Unknown && taken.is_string()).count()
        == types.len()
    {
        return Ok(false);
    }
    let built_in_matches = pairs().filter(|(ty, taken)| is_exact(**ty, **taken)).count();
    match candidate.exact_matches(types).cmp(&built_in_matches) {
        std::cmp::Ordering::Equal => {
            Err(SqlError::unsupported(format!("choosing between a built-in {name} and a user's"))
                .hint("Cast the arguments, or write the schema of the user's function."))
        }
        order => Ok(order.is_gt()),
    }
}

impl Binder<'_> {
    /// The routines that a name may mean, each with the position of its schema in the search path.
    pub fn candidate_routines(&self, name: &str) -> Result<Vec<(Arc<Routine>, usize)>> {
        if let Some(id) = crate::stored::pinned_object(name).filter(|_| self.is_in_stored_text()) {
            return Ok(self.catalog.routine(id).map(|routine| (routine.clone(), 0)).into_iter().collect());
        }
        let parts: Vec<_> = name.split('.').collect();
        let mut namesakes = self.catalog.routines_named(parts[parts.len() - 1]).peekable();
        // A stored definition qualifies each call of a user's function.
        if namesakes.peek().is_none() || parts.len() == 1 && self.is_in_stored_text() {
            return Ok(Vec::new());
        }
        let path: Vec<_> = self.candidates(&parts.into_iter().map(str::to_owned).collect_vec())?.collect();
        let placed = |it: &Arc<Routine>| Some((it.clone(), path.iter().position(|name| *name == it.name)?));
        Ok(namesakes.filter_map(placed).collect())
    }

    /// Whether the search path names the routine's schema, and `pg_catalog` only after it.
    fn precedes_built_ins(&self, routine: &Routine) -> bool {
        let path = self.search_path();
        let built_ins = path.iter().position(|schema| schema == "pg_catalog");
        path[..built_ins.unwrap_or(0)].contains(&routine.name.schema) && self.is_trusted_here(routine)
    }

    /// A body is bound by its caller's path. So only a role that could rewrite it may replace a built-in function in it.
    fn is_trusted_here(&self, routine: &Routine) -> bool {
        let owner_of = |id| self.catalog.access(id).map(|access| access.owner);
        let body_owner = match self.calls.inlining.last() {
            // One that is being created has no owner yet.
            Some(inlined) => Some(owner_of(*inlined).unwrap_or_else(|| self.environment.current_role())),
            None => self.environment.body_owner(),
        };
        let Some(body_owner) = body_owner else { return true };
        owner_of(routine.id).is_some_and(|owner| self.catalog.roles().has_privileges_of(owner, body_owner))
    }

    /// The user's function that the search path puts in the place of a built-in aggregate or set-returning function.
    fn replacement(&mut self, name: &str, values: &[Expr]) -> Result<Option<Candidate>> {
        if name.contains('.') || !self.may_be_users(name)? {
            return Ok(None);
        }
        let (names, types) = (vec![None; values.len()], values.iter().map(Expr::ty).collect_vec());
        let earlier = self.candidate_routines(name)?.into_iter().filter(|(it, _)| self.precedes_built_ins(it));
        let candidates = earlier.filter_map(|(routine, place)| Candidate::of(routine, place, &names, &types));
        best_of(name, candidates.filter(|it| it.is_closest(name, &types)).collect(), &types)
    }

    pub(super) fn has_routine_for(&self, name: &str, types: &[Type]) -> Result<bool> {
        let names = vec![None; types.len()];
        let mut routines = self.candidate_routines(name)?.into_iter();
        Ok(routines.any(|(routine, place)| Candidate::of(routine, place, &names, types).is_some()))
    }

    pub fn is_built_in_replaced(&mut self, name: &str, values: &[Expr]) -> Result<bool> {
        Ok(self.replacement(name, values)?.is_some())
    }

    pub(super) fn resolve_replacement(&mut self, node: NodeId, name: &str, values: &[Expr]) -> Result<Option<Call>> {
        self.replacement(name, values)?.map(|best| self.call_of(node, &best, values.to_vec(), false)).transpose()
    }

    pub(super) fn resolve_call(
        &mut self,
        node: NodeId,
        name: &str,
        args: &[ast::Expr],
        is_procedure: bool,
    ) -> Result<Resolved> {
        let mut names = Vec::new();
        let mut values = Vec::new();
        for arg in args {
            if !is_procedure && self.is_void_parameter(arg) {
                continue;
            }
            let (name, value) = match &arg.kind {
                ast::ExprKind::NamedArgument(name, value) => (Some(name.as_str()), &**value),
                _ if names.iter().any(Option::is_some) => {
                    return Err(syntax_error("positional argument cannot follow named argument"));
                }
                _ => (None, arg),
            };
            names.push(name);
            values.push(if self.is_void_parameter(value) { Expr::null(Type::Unknown) } else { self.scalar(value)? });
        }
        let types: Vec<_> = values.iter().map(Expr::ty).collect();
        let candidates = self.candidate_routines(name)?.into_iter();
        let candidates = candidates.filter_map(|(routine, place)| Candidate::of(routine, place, &names, &types));
        let best = best_of(name, candidates.collect(), &types);
        let is_overridden = is_borrowed(name, args.len()) && !matches!(best, Ok(None));
        if !is_overridden && !name.contains('.') && names.iter().all(Option::is_none) {
            match (self.scalar_function(name, values.clone()), &best) {
                (Ok(built_in), Ok(Some(best)))
                    if beats_built_in(best, self.precedes_built_ins(&best.routine), &built_in, name, &types)? => {}
                (Ok(built_in), _) => return Ok(Resolved::BuiltIn(built_in)),
                (Err(error), Ok(None)) if !is_procedure => return Err(error),
                (Err(_), _) => {}
            }
        }
        let best = best?.ok_or_else(|| no_such_function(name, &values))?;
        if is_overridden && !self.is_trusted_here(&best.routine) {
            return Err(SqlError::unsupported(format!(
                "choosing between the built-in {name} and another role's, in a function,"
            ))
            .hint("Write the schema of the one that is meant."));
        }
        self.call_of(node, &best, values, is_procedure).map(Resolved::Routine)
    }

    fn call_of(&mut self, node: NodeId, best: &Candidate, values: Vec<Expr>, is_procedure: bool) -> Result<Call> {
        let types: Vec<_> = values.iter().map(Expr::ty).collect();
        let routine = &best.routine;
        if routine.is_procedure != is_procedure {
            let message = format!("{} is {}a procedure", routine.signature(), if is_procedure { "not " } else { "" });
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        if self.denial.is_none() {
            self.denial = self.require(routine.id, Privileges::EXECUTE).err();
        }
        self.calls.has_any = true;
        self.writes.feed.iter_mut().for_each(|feed| feed.has_call = true);
        self.relied_on.push(routine.id);
        let call = self.pass_arguments(best, values)?;
        if let Some(recorded) = self.recorder.recorded_if_on() {
            let wanted = (0..types.len()).map(|argument| best.wanted(argument));
            let casts =
                wanted.zip(types).map(|(to, from)| Some(to).filter(|to| *to != Type::Unknown && !is_exact(from, *to)));
            recorded.routines.insert(node, (routine.id, casts.collect()));
        }
        Ok(Call { is_made_once: self.calls.made_once.contains(&node), ..call })
    }

    fn pass_arguments(
        &mut self,
        Candidate { routine, positions, element, .. }: &Candidate,
        values: Vec<Expr>,
    ) -> Result<Call> {
        let mut values: Vec<_> = values.into_iter().map(Some).collect();
        let mut arguments = Vec::new();
        let mut output_arguments = Vec::new();
        for (position, parameter) in routine.parameters.iter().enumerate() {
            let argument = positions.iter().position(|taker| *taker == position);
            output_arguments.extend(parameter.is_output().then_some(argument));
            if parameter.is_input() {
                let ty = parameter.ty.given(*element)?;
                let mut value = match argument.and_then(|argument| values[argument].take()) {
                    Some(value) => {
                        let ty = ty.with_subscripts_of(value.ty());
                        expr::coerce(value, ty, Coercion::Implicit)?
                    }
                    None if self.recorder.is_on() => Expr::null(ty),
                    None => self.default_of(&as_column(parameter, ty))?,
                };
                self.record_operand(&mut value)?;
                arguments.push(self.within_domain(value, parameter.ty.domain())?);
            }
        }
        let collation = self.collations.of_arguments(&arguments);
        let zero_based = (0..=u8::MAX).zip(&arguments).filter(|(_, it)| matches!(it.ty(), Type::ZeroBasedArray(_)));
        let zero_based = zero_based.map(|(position, _)| position).collect();
        let callee = Callee { collation, zero_based, ..callee_of(&self.catalog, routine, *element)? };
        Ok(Call { callee, arguments, is_made_once: false, output_arguments })
    }
}
