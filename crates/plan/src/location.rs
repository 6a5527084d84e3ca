//! Where an external table's files are, or a COPY's.

use model::{Result, SqlError, SqlState};

const BUCKET_SCHEME: &str = "s3://";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// The host that the location names. It matters only if each host has a load folder of its own.
    pub host: Option<String>,
    /// A path or a glob in the load folder, or `s3://bucket/key`.
    pub path: String,
}

impl Location {
    /// Takes a path, or any of Greenplum's URLs that stand for files.
    pub fn parse(text: &str) -> Result<Self> {
        let Some((scheme, rest)) = text.split_once("://") else {
            return Ok(Self { host: None, path: text.to_owned() });
        };
        let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let host = authority.split(':').next().filter(|host| !host.is_empty()).map(str::to_owned);
        match scheme.to_ascii_lowercase().as_str() {
            "gpfdist" | "gpfdists" if path.contains("#transform") => Err(SqlError::unsupported("a transformation")),
            // The load folder is what gpfdist would serve.
            "gpfdist" | "gpfdists" => Ok(Self { host, path: path.trim_start_matches('/').to_owned() }),
            "file" => Ok(Self { host, path: path.to_owned() }),
            "s3" | "s3a" => Self::in_bucket(rest),
            _ => Err(SqlError::unsupported(format!("the protocol \"{scheme}\""))
                .hint("Name files in the load folder, or use s3://.")),
        }
    }

    /// Greenplum's own form is `endpoint/bucket/prefix config=file`. The hosts' environment replaces the first and last.
    fn in_bucket(text: &str) -> Result<Self> {
        let settings = [" config=", " config_server=", " region="].iter().filter_map(|setting| text.find(setting));
        let path = match settings.min() {
            None => text.to_owned(),
            Some(end) => {
                let (_, path) = text[..end].split_once('/').unwrap_or_default();
                let is_folder = path.ends_with('/') || !path.contains('/');
                if is_folder { path.to_owned() } else { format!("{path}*") }
            }
        };
        if path.is_empty() || path.starts_with('/') {
            let message = format!("location \"{BUCKET_SCHEME}{text}\" names no bucket");
            return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(Self { host: None, path: format!("{BUCKET_SCHEME}{path}") })
    }
}

/// The bucket and the key, if a [`Location`]'s path or a file's name is in a bucket.
pub fn bucket_and_key(path: &str) -> Option<(&str, &str)> {
    let rest = path.strip_prefix(BUCKET_SCHEME)?;
    Some(rest.split_once('/').unwrap_or((rest, "")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greenplums_urls_name_files_in_the_load_folder_or_a_bucket() {
        for (url, host, path) in [
            ("day/*.csv", None, "day/*.csv"),
            ("gpfdist://etl1:8081/day/*.csv", Some("etl1"), "day/*.csv"),
            ("file://h1/data/in/a.csv", Some("h1"), "/data/in/a.csv"),
            ("s3://lake/day/", None, "s3://lake/day/"),
            ("s3://s3.amazonaws.com/lake/day/part config=/home/gp/s3.conf", None, "s3://lake/day/part*"),
        ] {
            assert_eq!(Location::parse(url).unwrap(), Location { host: host.map(Into::into), path: path.into() });
        }
    }
}
