//! The names of errors.

use model::{Result, SqlError, SqlState};

const NAMES: &str = "feature_not_supported 0A000 case_not_found 20000 cardinality_violation 21000 data_exception 22000 \
    string_data_right_truncation 22001 numeric_value_out_of_range 22003 null_value_not_allowed 22004 \
    error_in_assignment 22005 invalid_datetime_format 22007 datetime_field_overflow 22008 substring_error 22011 \
    division_by_zero 22012 interval_field_overflow 22015 invalid_character_value_for_cast 22018 \
    invalid_regular_expression 2201B invalid_argument_for_logarithm 2201E invalid_argument_for_power_function 2201F \
    character_not_in_repertoire 22021 invalid_parameter_value 22023 invalid_escape_sequence 22025 \
    array_subscript_error 2202E invalid_text_representation 22P02 invalid_binary_representation 22P03 \
    bad_copy_file_format 22P04 untranslatable_character 22P05 integrity_constraint_violation 23000 \
    restrict_violation 23001 not_null_violation 23502 foreign_key_violation 23503 unique_violation 23505 \
    check_violation 23514 exclusion_violation 23P01 invalid_cursor_state 24000 invalid_transaction_state 25000 \
    active_sql_transaction 25001 read_only_sql_transaction 25006 dependent_objects_still_exist 2BP01 \
    invalid_transaction_termination 2D000 invalid_cursor_name 34000 invalid_schema_name 3F000 \
    transaction_rollback 40000 serialization_failure 40001 deadlock_detected 40P01 \
    syntax_error_or_access_rule_violation 42000 insufficient_privilege 42501 syntax_error 42601 invalid_name 42602 \
    duplicate_column 42701 ambiguous_column 42702 undefined_column 42703 undefined_object 42704 duplicate_object 42710 \
    duplicate_function 42723 ambiguous_function 42725 grouping_error 42803 datatype_mismatch 42804 \
    wrong_object_type 42809 cannot_coerce 42846 undefined_function 42883 undefined_table 42P01 \
    undefined_parameter 42P02 duplicate_cursor 42P03 duplicate_database 42P04 duplicate_schema 42P06 \
    duplicate_table 42P07 invalid_table_definition 42P16 invalid_object_definition 42P17 insufficient_resources 53000 \
    disk_full 53100 out_of_memory 53200 program_limit_exceeded 54000 statement_too_complex 54001 \
    object_not_in_prerequisite_state 55000 object_in_use 55006 lock_not_available 55P03 query_canceled 57014 \
    io_error 58030 undefined_file 58P01 plpgsql_error P0000 raise_exception P0001 no_data_found P0002 \
    too_many_rows P0003 assert_failure P0004 internal_error XX000";

pub(crate) fn state_named(name: &str) -> Result<SqlState> {
    let code = NAMES.split(' ').skip_while(|word| *word != name).nth(1).and_then(SqlState::parse);
    code.ok_or_else(|| SqlError::unsupported(format!("the exception condition \"{name}\"")))
}

/// An error on its way to a handler.
#[derive(Clone)]
pub(crate) struct Exception {
    pub error: SqlError,
    /// Whether a RAISE is known to have made it.
    pub is_raised: bool,
}

impl From<SqlError> for Exception {
    fn from(error: SqlError) -> Self {
        Self { error, is_raised: false }
    }
}
