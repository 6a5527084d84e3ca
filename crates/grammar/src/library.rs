//! The call into libpg_query's parser, and the SQLSTATEs of its errors.
//!
//! `pg_query::parse` is not used, because it decodes the tree without checkpoints and then walks all of it.

use std::ffi::{CStr, CString, c_int, c_void};

use model::{Position, Result, SqlError, SqlState};

use crate::{Token, position_of, syntax_error, too_complex};

#[allow(dead_code)]
#[path = "../bindgen/src/declarations.rs"]
mod c;

unsafe extern "C" {
    fn assign_max_stack_depth(kilobytes: c_int, extra: *mut c_void);
}

/// The most that libpg_query ever allows itself.
const STACK_KILOBYTES: c_int = 2048;

/// libpg_query reports only messages. Any that has none of these phrases is a syntax error.
const STATES: [(&str, SqlState); 10] = [
    ("frame ", SqlState::WINDOWING_ERROR),
    ("precision for type float", SqlState::INVALID_PARAMETER_VALUE),
    ("invalid byte sequence", SqlState::CHARACTER_NOT_IN_REPERTOIRE),
    ("role name ", SqlState::RESERVED_NAME),
    ("out of memory", SqlState::OUT_OF_MEMORY),
    ("not yet implemented", SqlState::FEATURE_NOT_SUPPORTED),
    ("no longer supported", SqlState::FEATURE_NOT_SUPPORTED),
    ("cannot include schema elements", SqlState::FEATURE_NOT_SUPPORTED),
    ("constraints cannot be", SqlState::FEATURE_NOT_SUPPORTED),
    ("current database cannot be changed", SqlState::FEATURE_NOT_SUPPORTED),
];

/// The serialised tree of a text.
pub(crate) fn parse(sql: &str, tokens: &[Token]) -> Result<Vec<u8>> {
    let position = |cursor: c_int| {
        let Ok(before) = usize::try_from(cursor - 1) else { return Position::default() };
        position_of(sql, tokens, sql.char_indices().nth(before).map_or(sql.len(), |(byte, _)| byte))
    };
    let sql = CString::new(sql).map_err(|_| zero_byte())?;
    // SAFETY: this sets a variable of the calling thread. The library works its limit out again if it finds itself on
    // the thread's own stack, and otherwise keeps this one. The caller has made room for the tree's depth.
    unsafe { assign_max_stack_depth(STACK_KILOBYTES, std::ptr::null_mut()) };
    // SAFETY: the text ends in NUL. The result holds either an error with a message or `len` bytes, which are copied
    // before it is freed, once.
    without_refusals(|| unsafe {
        let result = c::pg_query_parse_protobuf_opts(sql.as_ptr(), 0);
        let outcome = match result.error.as_ref() {
            Some(failure) => {
                Err(error(&CStr::from_ptr(failure.message).to_string_lossy()).at(position(failure.cursorpos)))
            }
            None => Ok(std::slice::from_raw_parts(result.parse_tree.data.cast(), result.parse_tree.len).to_vec()),
        };
        c::pg_query_free_protobuf_parse_result(result);
        outcome
    })
}

/// Calls the library and copies its result. A refused allocation would unwind past the freeing of that result, so none
/// is refused. The caller has reserved the memory.
pub(crate) fn without_refusals<T>(call: impl FnOnce() -> T) -> T {
    memory::sharing_state(call)
}

pub(crate) fn zero_byte() -> SqlError {
    error("invalid byte sequence for encoding \"UTF8\": 0x00")
}

pub(crate) fn error(message: &str) -> SqlError {
    // What follows a quote is the client's text.
    let wording = message.split('"').next().unwrap_or(message);
    if ["stack depth", "memory exhausted", "nested too deeply"].iter().any(|phrase| wording.contains(phrase)) {
        return too_complex();
    }
    match STATES.iter().find(|(phrase, _)| wording.contains(phrase)) {
        Some((_, state)) => SqlError::new(*state, message),
        None => syntax_error(message),
    }
}

#[cfg(test)]
mod tests {
    /// The library takes a key of thread-specific data for each thread, and a process has only 1,024.
    #[test]
    fn threads_can_parse_after_the_library_has_run_out_of_keys() {
        for _ in 0..1100 {
            assert!(std::thread::spawn(|| super::parse("SELECT 1", &[]).is_ok()).join().unwrap());
        }
    }
}
