//! Changes the names of relations in a stored query, and leaves the rest of its text as it was written.

use std::collections::HashSet;
use std::ops::{ControlFlow, Range};

use sqlparser::ast::{self, Visit, Visitor};

use super::{BYTES_PER_DROP, Command, Name, byte_range, parse, with_stack};
use crate::scope::name_parts;
use expr::quote_identifier;

/// Each pair is a name as the query spells it, and the text to put in its place.
pub fn respell_relations(sql: &str, renames: &[(&[String], String)]) -> String {
    let mut found = Mentions::default();
    if !renames.is_empty()
        && let Ok([parsed]) = parse(sql).as_deref()
        && let Command::Query(query) = parsed.command()
    {
        let _ = with_stack(4 * parsed.0.depth * BYTES_PER_DROP, || query.visit(&mut found));
    }
    found.relations.sort_by_key(|mention| std::cmp::Reverse(mention.place.start));
    let mut sql = sql.to_owned();
    for Mention { name, place, has_alias } in found.relations {
        let Some((_, new)) = renames.iter().find(|(old, _)| *old == name) else { continue };
        // The query's columns may still be qualified by the old name.
        let old = quote_identifier(&name[name.len() - 1]);
        let alias = if has_alias || *new == old || new.ends_with(&format!(".{old}")) {
            String::new()
        } else {
            format!(" {old}")
        };
        if !matches!(name.as_slice(), [simple] if found.ctes.contains(simple)) {
            sql.replace_range(place, &format!("{new}{alias}"));
        }
    }
    sql
}

struct Mention {
    name: Name,
    place: Range<usize>,
    has_alias: bool,
}

#[derive(Default)]
struct Mentions {
    relations: Vec<Mention>,
    ctes: HashSet<String>,
}

impl Visitor for Mentions {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        self.ctes.extend(query.with.iter().flat_map(|with| &with.cte_tables).map(|cte| cte.alias.name.value.clone()));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::Table { name: written, alias, args: None, .. } = factor
            && let Ok(name) = name_parts(written)
        {
            let place = byte_range(ast::Spanned::span(written));
            self.relations.push(Mention { name, place, has_alias: alias.is_some() });
        }
        ControlFlow::Continue(())
    }
}
