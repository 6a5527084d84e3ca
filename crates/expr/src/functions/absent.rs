//! Names the functions that PostgreSQL has and Ledgerline lacks.

use model::Type;

/// Whether PostgreSQL has such a function, so that a call is no mistake of the client's. The list is not complete.
pub(crate) fn is_known_but_absent(name: &str, types: &[Type]) -> bool {
    const PREFIXES: &str = "array_fill array_to_ts json_populate_ jsonb_populate_ json_to_ts jsonb_to_ts jsonb_path_ xml to_ts ts_ txid_ pg_sleep_";
    const NAMES: &str = "acosd asind atan2d atand cosd cotd current_time get_bit \
        normalize set_bit setseed sind tand timeofday to_ascii unistr current_query daterange int4range \
        int8range numrange tsrange tstzrange has_language_privilege has_parameter_privilege has_tablespace_privilege \
        has_type_privilege is_normalized lo_create \
        lo_from_bytea lo_get lo_put lo_unlink phraseto_tsquery plainto_tsquery query_to_xml \
        table_to_xml websearch_to_tsquery";
    const LISTED: &str = include_str!("absent.txt");
    match (name, types) {
        ("@?" | "@@", [Type::Jsonb, _]) => true,
        ("@@", [text, _]) => text.is_string() || *text == Type::Unknown,
        ("timezone", [_, Type::Time]) | ("timestamptz", [Type::Date, Type::Time]) | ("length", [Type::Bytea, _]) => {
            true
        }
        ("~~" | "!~~" | "like_escape", [Type::Bytea | Type::Unknown, Type::Bytea | Type::Unknown]) => true,
        ("~<~" | "~<=~" | "~>=~" | "~>~" | "width_bucket", [_, _]) => true,
        _ => {
            PREFIXES.split(' ').any(|prefix| name.starts_with(prefix))
                || NAMES.split(' ').any(|absent| absent == name)
                // Each call of a user's function comes here, and a search is far quicker than splitting.
                || LISTED.contains(name) && LISTED.split_whitespace().any(|absent| absent == name)
                || is_type_conversion(name)
        }
    }
}

/// The functions through which PostgreSQL reads and writes a type's values, such as `float8out` and `date_send`.
fn is_type_conversion(name: &str) -> bool {
    const TYPES: &str = "array_ bool bpchar bytea char date_ float4 float8 int2 int4 int8 interval_ json_ jsonb_ name numeric_ oid \
        text time_ timestamp_ timestamptz_ uuid_ varchar";
    let mut directions = TYPES.split(' ').filter_map(|ty| name.strip_prefix(ty));
    directions.any(|direction| ["in", "out", "send", "recv"].contains(&direction))
}
