//! Reads a connection string, in either of libpq's forms.
//!
//! Any word of one that is mistyped may be a part of its password, so no error quotes any.

use model::catalog::Conninfo;
use model::{Result, SqlError, SqlState};
use percent_encoding::percent_decode_str;

const OPTIONS: [&str; 10] = [
    "host",
    "port",
    "dbname",
    "user",
    "password",
    "sslmode",
    "sslrootcert",
    "connect_timeout",
    "application_name",
    "options",
];
const SSL_MODES: [&str; 5] = ["disable", "prefer", "require", "verify-ca", "verify-full"];

pub(crate) fn parse(text: &str) -> Result<Conninfo> {
    let is_url = text.starts_with("postgresql://") || text.starts_with("postgres://");
    let options = if is_url { options_of_url(text) } else { options_of_words(text) };
    let conninfo = Conninfo(options.ok_or_else(|| invalid("it cannot be parsed"))?);
    if !conninfo.0.iter().all(|(name, _)| OPTIONS.contains(&name.as_str())) {
        return Err(invalid("it has an unknown option").hint(format!("The options are {}.", OPTIONS.join(", "))));
    }
    if conninfo.0.iter().any(|(_, value)| value.contains('\0')) {
        return Err(invalid("it has a zero byte"));
    }
    if conninfo.get("host").is_none_or(|host| host.contains([',', '=', '@'])) {
        return Err(invalid("it must name exactly one host"));
    }
    // `user= password=x` gives the user the name `password=x`, which would be shown.
    if conninfo.0.iter().any(|(name, value)| name != "password" && value.contains("password=")) {
        return Err(invalid("the option before the password has no value"));
    }
    if ["port", "connect_timeout"].iter().filter_map(|name| conninfo.get(name)).any(|it| it.parse::<u16>().is_err()) {
        return Err(invalid("port and connect_timeout must be numbers"));
    }
    if conninfo.get("sslmode").is_some_and(|mode| !SSL_MODES.contains(&mode)) {
        return Err(invalid("it has an unknown sslmode").hint(format!("The modes are {}.", SSL_MODES.join(", "))));
    }
    Ok(conninfo)
}

fn invalid(reason: &str) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, format!("invalid connection string: {reason}"))
}

fn options_of_words(text: &str) -> Option<Vec<(String, String)>> {
    let mut options = Vec::new();
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        let (name, after) = rest.split_once('=')?;
        let after = after.trim_start();
        let is_quoted = after.starts_with('\'');
        let mut letters = after[usize::from(is_quoted)..].chars();
        let mut value = String::new();
        loop {
            match letters.next() {
                Some('\\') => value.push(letters.next()?),
                Some('\'') if is_quoted => break,
                Some(letter) if is_quoted || !letter.is_whitespace() => value.push(letter),
                None if is_quoted => return None,
                _ => break,
            }
        }
        options.push((name.trim_end().to_owned(), value));
        rest = letters.as_str().trim_start();
    }
    Some(options)
}

fn options_of_url(text: &str) -> Option<Vec<(String, String)>> {
    // A password with a bare slash, hash or question mark would be taken for a port and a path.
    let url = url::Url::parse(text).ok().filter(|url| url.fragment().is_none() && !url.path().contains('@'))?;
    let port = url.port().map(|port| port.to_string()).unwrap_or_default();
    let parts = [
        ("host", url.host_str().unwrap_or_default().trim_matches(['[', ']'])),
        ("port", &port),
        ("dbname", url.path().trim_start_matches('/')),
        ("user", url.username()),
        ("password", url.password().unwrap_or_default()),
    ];
    let mut options = Vec::from_iter(parts.into_iter().filter(|(_, value)| !value.is_empty()));
    for pair in url.query().into_iter().flat_map(|query| query.split('&')) {
        options.push(pair.split_once('=')?);
    }
    let decoded = |(name, value): (&str, &str)| {
        Some((name.to_owned(), percent_decode_str(value).decode_utf8().ok()?.into_owned()))
    };
    options.into_iter().map(decoded).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_give_the_same_options() {
        let words = parse(r"host = db port=5433 dbname='my db' user=a\'b password='p@ss \\' sslmode=require").unwrap();
        assert_eq!(words, parse("postgres://a'b:p%40ss%20%5C@db:5433/my%20db?sslmode=require").unwrap());
        assert_eq!(words.get("password"), Some(r"p@ss \"));
        assert_eq!(parse(&words.to_string()).unwrap().get("user"), Some("a'b"));
    }

    #[test]
    fn a_mistyped_string_is_refused_without_being_quoted() {
        for text in [
            "host=db password=top secret",
            "host=db password=top secret=1",
            "host=db password='secret",
            "host=db user= password=secret",
            "host=db,password=secret",
            "host=db port=secret",
            "password=secret",
            "postgres://a:12/secret@db/c",
            "postgres://a:12#secret@db/c",
            "postgres://a:12?secret@db/c",
        ] {
            assert!(!format!("{:?}", parse(text).unwrap_err()).contains("secret"), "{text}");
        }
    }
}
