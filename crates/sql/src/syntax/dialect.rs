//! `sqlparser`'s dialect for PostgreSQL, made so that parsing can be stopped.
//!
//! A tree takes from 700 bytes to 8 kB for each token, so its size cannot be told from the text. But the parser
//! asks its dialect something at nearly every token, and each such question is a [`memory::checkpoint`].
//!
//! Invariant: the answers are `PostgreSqlDialect`'s. Every method that it overrides for parsing is passed on.

use std::any::TypeId;

use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};

#[derive(Debug)]
pub(super) struct Stoppable;

macro_rules! pass_on {
    ($($method:ident($($argument:ident: $type:ty),*) -> $answer:ty;)*) => {$(
        fn $method(&self, $($argument: $type),*) -> $answer {
            memory::checkpoint();
            PostgreSqlDialect {}.$method($($argument),*)
        }
    )*};
    ($($flag:ident)*) => { pass_on! { $($flag() -> bool;)* } };
}

impl Dialect for Stoppable {
    pass_on! {
        dialect() -> TypeId;
        is_delimited_identifier_start(ch: char) -> bool;
        is_identifier_start(ch: char) -> bool;
        is_identifier_part(ch: char) -> bool;
        is_reserved_for_identifier(kw: Keyword) -> bool;
        is_table_alias(kw: &Keyword, parser: &mut Parser) -> bool;
        supports_string_literal_column_alias(explicit: bool) -> bool;
        supports_string_literal_table_alias(explicit: bool) -> bool;
        is_custom_operator_part(ch: char) -> bool;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        prec_value(prec: Precedence) -> u8;
        is_interval_qualifier(kw: Keyword) -> bool;
        is_custom_type_typed_string(first_keyword: Keyword, qualified: bool) -> bool;
    }
    pass_on! {
        supports_cte_materialization supports_unicode_string_literal supports_filter_during_aggregation
        supports_group_by_expr supports_drop_group supports_alter_user_as_alter_role supports_create_group
        supports_create_role_if_not_exists allow_extract_custom allow_extract_single_quotes
        supports_create_index_with_clause supports_sql_option_without_value supports_explain_with_utility_options
        supports_listen_notify supports_exclude_constraint supports_factorial_operator
        supports_bitwise_shift_operators supports_tilde_like_match_operator supports_comparison_in_between_low_bound
        supports_comment_on supports_load_extension supports_named_fn_args_with_colon_operator
        supports_named_fn_args_with_expr_name supports_named_fn_args_with_assignment_operator
        supports_empty_projections supports_nested_comments supports_copy_from_stdin_data
        supports_string_escape_constant supports_numeric_literal_underscores supports_non_decimal_integer_literals
        supports_array_typedef_with_brackets supports_geometric_types supports_order_by_using_operator
        supports_set_names supports_alter_column_type_using supports_left_associative_joins_without_parens
        supports_notnull_operator supports_interval_options supports_insert_table_alias
        supports_create_table_like_parenthesized supports_select_wildcard_with_alias supports_comma_separated_trim
        supports_xml_expressions supports_aliased_function_args supports_comment_optimizer_hint
        supports_add_column_if_not_exists supports_attach_partition_of supports_detach_partition_of
        supports_table_inheritance_markers supports_column_generic_options supports_select_wildcard_except
    }
}
