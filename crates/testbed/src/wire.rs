//! A client that hides nothing: it sends the messages that it is given, and returns all that comes back.

use bytes::{Buf, BufMut};
use model::RuleSet;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const FIRST_USER_OID: u32 = 16384;

pub struct Wire(BufReader<TcpStream>);

/// A message from the server, without what may differ between two correct servers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reply {
    /// Each column's name and type oid.
    Columns(Vec<(String, u32)>),
    Row(Vec<Option<Vec<u8>>>),
    Complete(String),
    Error {
        code: String,
        message: String,
    },
    /// Any other, by its type, with its body.
    Other(char, Vec<u8>),
}

impl Wire {
    pub async fn connect(port: u16, options: &str) -> Wire {
        let socket = TcpStream::connect(("127.0.0.1", port)).await.expect("a listening server");
        socket.set_nodelay(true).expect("a TCP socket");
        let mut wire = Wire(BufReader::new(socket));
        let body = format!("\0\x03\0\0user\0ledgerline\0database\0ledgerline\0options\0{options}\0\0");
        wire.send_bytes(&[&(4 + body.len() as u32).to_be_bytes(), body.as_bytes()].concat()).await;
        wire.until_ready().await;
        wire
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.expect("an open connection");
    }

    pub async fn send(&mut self, kind: char, body: &[u8]) {
        let mut message = vec![kind as u8];
        message.put_u32(4 + body.len() as u32);
        message.extend_from_slice(body);
        self.send_bytes(&message).await;
    }

    pub async fn query(&mut self, sql: &str) -> Vec<Reply> {
        self.send('Q', format!("{sql}\0").as_bytes()).await;
        self.until_ready().await
    }

    /// Runs a statement on Ledgerline, and returns the rules that it used. `None` if it failed.
    pub async fn rules_fired_by(&mut self, sql: &str) -> Option<RuleSet> {
        let plan = self.query(&format!("EXPLAIN (ANALYZE, RULES) {sql}")).await;
        plan.iter().find_map(|reply| {
            let Reply::Row(values) = reply else { return None };
            let names = str::from_utf8(values[0].as_ref()?).ok()?.strip_prefix("Rules: ")?;
            Some(names.parse().expect("the names of rules"))
        })
    }

    /// Everything up to and including the next ReadyForQuery, or a request for COPY data.
    pub async fn until_ready(&mut self) -> Vec<Reply> {
        let mut replies = Vec::new();
        while !matches!(replies.last(), Some(Reply::Other('Z' | 'G', _))) {
            let (kind, body) = self.receive().await.unwrap_or_else(|| panic!("the server hung up after {replies:?}"));
            replies.extend(decode(kind, &body));
        }
        replies
    }

    /// Everything until the server hangs up.
    pub async fn until_closed(&mut self) -> Vec<Reply> {
        let mut replies = Vec::new();
        while let Some((kind, body)) = self.receive().await {
            replies.extend(decode(kind, &body));
        }
        replies
    }

    /// The next message's type and body, even if it is one that the other methods leave out.
    pub async fn receive(&mut self) -> Option<(char, Vec<u8>)> {
        let kind = self.0.read_u8().await.ok()?;
        let mut body = vec![0; self.0.read_u32().await.expect("a length") as usize - 4];
        self.0.read_exact(&mut body).await.expect("a whole message");
        Some((kind.into(), body))
    }
}

fn decode(kind: char, mut body: &[u8]) -> Option<Reply> {
    fn string(body: &mut &[u8]) -> String {
        let text = body.split(|&byte| byte == 0).next().unwrap_or_default();
        let text = String::from_utf8(text.to_vec()).expect("UTF-8");
        body.advance(text.len() + 1);
        text
    }
    let body = &mut body;
    Some(match kind {
        // Notices, settings and the cancel key.
        'N' | 'S' | 'K' => return None,
        'T' => {
            let count = body.get_u16();
            let mut columns = Vec::new();
            for _ in 0..count {
                // The users' types have other ids in each server.
                columns.push((string(body), (&body[6..]).get_u32().min(FIRST_USER_OID)));
                body.advance(18);
            }
            Reply::Columns(columns)
        }
        'D' => {
            let count = body.get_u16();
            let value = |_| usize::try_from(body.get_i32()).ok().map(|length| body.copy_to_bytes(length).to_vec());
            Reply::Row((0..count).map(value).collect())
        }
        'C' => Reply::Complete(string(body)),
        'E' => {
            let field = |code: u8| {
                let field = body.split(|&byte| byte == 0).find(|field| field.first() == Some(&code));
                String::from_utf8_lossy(&field.expect("a required field")[1..]).into_owned()
            };
            Reply::Error { code: field(b'C'), message: field(b'M') }
        }
        _ => Reply::Other(kind, body.to_vec()),
    })
}
