//! A client's connection, with results as the text that psql would show.

use std::ops::Deref;
use std::time::Duration;

use tokio_postgres::{Client, Config, Error, NoTls, SimpleQueryMessage};

/// A paused coordinator accepts a connection and then says nothing.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Dereferences to the driver's own client, for prepared statements and COPY.
pub struct Session(Client);

impl Session {
    /// Tries each address in the DSN in turn, as libpq does with `connect_timeout`.
    pub async fn open(dsn: &str) -> Result<Session, String> {
        let named: Config = dsn.parse().map_err(|error| format!("{error:?}"))?;
        let mut complaint = String::new();
        for port in named.get_ports() {
            let mut config = Config::new();
            config.host("127.0.0.1").port(*port).user(named.get_user().unwrap_or("ledgerline"));
            config.dbname(named.get_dbname().unwrap_or("ledgerline"));
            config.password(named.get_password().unwrap_or_default()).options(named.get_options().unwrap_or_default());
            match tokio::time::timeout(CONNECT_TIMEOUT, config.connect(NoTls)).await {
                Ok(Ok((client, connection))) => {
                    tokio::spawn(connection);
                    return Ok(Session(client));
                }
                Ok(Err(error)) => complaint = described(&error).unwrap_or_else(|| format!("{error:?}")),
                Err(elapsed) => complaint = elapsed.to_string(),
            }
        }
        Err(complaint)
    }

    /// One line for each row, with `|` between its values and NULL spelt out.
    pub async fn try_rows(&self, sql: &str) -> Result<Vec<String>, Error> {
        let line = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|column| row.get(column).unwrap_or("NULL")).collect::<Vec<_>>().join("|"))
            }
            _ => None,
        };
        Ok(self.simple_query(sql).await?.into_iter().filter_map(line).collect())
    }

    pub async fn rows(&self, sql: &str) -> Vec<String> {
        self.try_rows(sql).await.unwrap_or_else(|error| panic!("{sql}\nfailed with {error:?}"))
    }

    pub async fn run(&self, sql: &str) {
        self.rows(sql).await;
    }

    /// The only row.
    pub async fn value(&self, sql: &str) -> String {
        let [row] = self.rows(sql).await.try_into().unwrap_or_else(|rows| panic!("{sql}\ngave {rows:?}"));
        row
    }

    /// The SQLSTATE and message with which a statement fails, as `42P01: relation "t" does not exist`.
    pub async fn error(&self, sql: &str) -> String {
        let error = self.try_rows(sql).await.map(|rows| panic!("{sql}\nshould fail, but gave {rows:?}")).unwrap_err();
        described(&error).unwrap_or_else(|| panic!("{sql}\nlost its connection: {error:?}"))
    }
}

impl Deref for Session {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0
    }
}

fn described(error: &Error) -> Option<String> {
    error.as_db_error().map(|error| format!("{}: {}", error.code().code(), error.message()))
}

/// `None` if it was the connection that failed.
pub fn sqlstate(error: &Error) -> Option<&str> {
    error.code().map(|state| state.code())
}
