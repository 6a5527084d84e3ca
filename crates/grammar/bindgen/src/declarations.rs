// The part of libpg_query's C interface that the `pg_query` crate refers to. Fields are in the order of `pg_query.h`.

use std::ffi::{c_char, c_int, c_uint};

macro_rules! c_structs {
    ($($name:ident { $($field:ident: $type:ty),* })*) => {$(
        #[repr(C)]
        #[derive(Clone, Copy)]
        pub struct $name { $(pub $field: $type),* }
    )*};
}

pub const PG_VERSION_NUM: u32 = 180006;

type Text = *mut c_char;
type Failure = *mut PgQueryError;

c_structs! {
    PgQueryError { message: Text, funcname: Text, filename: Text, lineno: c_int, cursorpos: c_int, context: Text }
    PgQueryProtobuf { len: usize, data: Text }
    PgQueryScanToken { start: c_int, end: c_int, token: c_uint, keyword_kind: c_uint }
    PgQuerySplitStmt { stmt_location: c_int, stmt_len: c_int }
    PostgresDeparseComment {
        match_location: c_int, newlines_before_comment: c_int, newlines_after_comment: c_int, str_: Text
    }
    PostgresDeparseOpts {
        comments: *mut *mut PostgresDeparseComment, comment_count: usize, pretty_print: bool, indent_size: c_int,
        max_line_length: c_int, trailing_newline: bool, commas_start_of_line: bool
    }
    ScanResult { pbuf: PgQueryProtobuf, stderr_buffer: Text, error: Failure }
    TokensResult { tokens: *mut PgQueryScanToken, n_tokens: c_int, error: Failure }
    TreeResult { parse_tree: PgQueryProtobuf, stderr_buffer: Text, error: Failure }
    SplitResult { stmts: *mut *mut PgQuerySplitStmt, n_stmts: c_int, stderr_buffer: Text, error: Failure }
    DeparsedResult { query: Text, error: Failure }
    CommentsResult { comments: *mut *mut PostgresDeparseComment, comment_count: usize, error: Failure }
    PlpgsqlResult { plpgsql_funcs: Text, error: Failure }
    FingerprintResult { fingerprint: u64, fingerprint_str: Text, stderr_buffer: Text, error: Failure }
    NormalizedResult { normalized_query: Text, error: Failure }
    UtilityResult { length: c_int, items: *mut bool, error: Failure }
    SummarizedResult { summary: PgQueryProtobuf, stderr_buffer: Text, error: Failure }
}

unsafe extern "C" {
    pub fn pg_query_scan(sql: *const c_char) -> ScanResult;
    pub fn pg_query_free_scan_result(result: ScanResult);
    pub fn pg_query_scan_tokens(sql: *const c_char) -> TokensResult;
    pub fn pg_query_free_scan_tokens_result(result: TokensResult);
    pub fn pg_query_parse_protobuf_opts(sql: *const c_char, options: c_int) -> TreeResult;
    pub fn pg_query_free_protobuf_parse_result(result: TreeResult);
    pub fn pg_query_split_with_scanner(sql: *const c_char) -> SplitResult;
    pub fn pg_query_split_with_parser(sql: *const c_char) -> SplitResult;
    pub fn pg_query_free_split_result(result: SplitResult);
    pub fn pg_query_deparse_protobuf_opts(tree: PgQueryProtobuf, options: PostgresDeparseOpts) -> DeparsedResult;
    pub fn pg_query_free_deparse_result(result: DeparsedResult);
    pub fn pg_query_deparse_comments_for_query(sql: *const c_char) -> CommentsResult;
    pub fn pg_query_free_deparse_comments_result(result: CommentsResult);
    pub fn pg_query_parse_plpgsql(sql: *const c_char) -> PlpgsqlResult;
    pub fn pg_query_free_plpgsql_parse_result(result: PlpgsqlResult);
    pub fn pg_query_fingerprint_opts(sql: *const c_char, parsing: c_int, fingerprinting: c_int) -> FingerprintResult;
    pub fn pg_query_free_fingerprint_result(result: FingerprintResult);
    pub fn pg_query_normalize(sql: *const c_char) -> NormalizedResult;
    pub fn pg_query_free_normalize_result(result: NormalizedResult);
    pub fn pg_query_is_utility_stmt(sql: *const c_char) -> UtilityResult;
    pub fn pg_query_free_is_utility_result(result: UtilityResult);
    pub fn pg_query_summary(sql: *const c_char, options: c_int, truncate_limit: c_int) -> SummarizedResult;
    pub fn pg_query_free_summary_parse_result(result: SummarizedResult);
}
