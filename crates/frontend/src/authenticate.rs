//! The server's half of a SCRAM-SHA-256 exchange (RFC 5802). [`model::scram`] has the arithmetic.
//!
//! ```text
//! client   n,,n=,r=NONCE                   who it is was in the startup packet
//! server   r=NONCE+MORE,s=SALT,i=COUNT
//! client   c=biws,r=NONCE+MORE,p=PROOF     the proof covers all three messages
//! server   v=SIGNATURE                     which shows that it has the verifier
//! ```
//!
//! Invariant: the password never crosses the wire, and a recorded exchange is of no use against a new nonce.
//!
//! A role that logs in by LDAP is the exception. The directory needs its password, which is therefore asked for as it is.

use base64::prelude::{BASE64_STANDARD, Engine};
use model::scram::{Key, MECHANISM};
use model::{Result, SqlError};
use pgwire::messages::startup::Authentication;
use session::{Demand, Login, PasswordPolicy, Warehouse};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::wire::{Outgoing, protocol_violation};

const MAX_MESSAGE_BYTES: usize = 1024;
/// A client that cannot bind the channel says `n`, and one that could but was not asked to says `y`.
const HEADERS: [&str; 2] = ["n,,", "y,,"];

pub async fn authenticate(
    user: &str,
    passwords: PasswordPolicy,
    warehouse: &Warehouse,
    incoming: &mut (impl AsyncRead + Unpin),
    outgoing: &mut Outgoing,
) -> Result<Login> {
    let challenge = match warehouse.knock(user, passwords).await? {
        Demand::Nothing(login) => return Ok(login),
        Demand::Password(challenge) => challenge,
        Demand::LdapPassword(challenge, ldap) => {
            let answer = ask(Authentication::CleartextPassword, incoming, outgoing).await?;
            let password = std::ffi::CStr::from_bytes_with_nul(&answer).ok().and_then(|text| text.to_str().ok());
            let password = password.ok_or_else(|| protocol_violation("invalid password packet"))?;
            return Box::pin(challenge.answer_by_ldap(&ldap, password)).await;
        }
    };
    let initial = ask(Authentication::SASL(vec![MECHANISM.to_owned()]), incoming, outgoing).await?;
    let first = First::parse(&initial).ok_or_else(malformed)?;

    let nonce = format!("{}{}", first.nonce, BASE64_STANDARD.encode(rand::random::<[u8; 18]>()));
    let salt = BASE64_STANDARD.encode(&challenge.verifier().salt);
    let iterations = challenge.verifier().iterations;
    let ours = format!("r={nonce},s={salt},i={iterations}");
    let last = ask(Authentication::SASLContinue(ours.clone().into()), incoming, outgoing).await?;

    let without_proof = format!("c={},r={nonce}", BASE64_STANDARD.encode(first.header));
    let proof = parse_proof(&last, &without_proof).ok_or_else(malformed)?;
    let (login, signature) = challenge.answer(&format!("{},{ours},{without_proof}", first.bare), &proof)?;
    outgoing.send(Authentication::SASLFinal(format!("v={}", BASE64_STANDARD.encode(signature)).into()));
    Ok(login)
}

async fn ask(
    question: Authentication,
    incoming: &mut (impl AsyncRead + Unpin),
    outgoing: &mut Outgoing,
) -> Result<Vec<u8>> {
    outgoing.send(question);
    outgoing.flush().await?;
    let kind = incoming.read_u8().await?;
    let length = incoming.read_u32().await? as usize;
    if kind != b'p' || !(4..=MAX_MESSAGE_BYTES).contains(&length) {
        return Err(protocol_violation("expected SASL response"));
    }
    let mut body = vec![0; length - 4];
    incoming.read_exact(&mut body).await?;
    Ok(body)
}

/// The client's first message.
struct First<'a> {
    header: &'a str,
    /// All that follows the header.
    bare: &'a str,
    nonce: &'a str,
}

impl<'a> First<'a> {
    fn parse(body: &'a [u8]) -> Option<Self> {
        let (length, text) = body.strip_prefix(MECHANISM.as_bytes())?.strip_prefix(b"\0")?.split_first_chunk()?;
        let text = std::str::from_utf8(text).ok().filter(|text| text.len() == u32::from_be_bytes(*length) as usize)?;
        let (header, bare) = HEADERS.into_iter().find_map(|header| Some((header, text.strip_prefix(header)?)))?;
        let nonce = bare.strip_prefix("n=")?.split(',').nth(1)?.strip_prefix("r=")?;
        nonce.bytes().all(|byte| byte.is_ascii_graphic()).then_some(Self { header, bare, nonce })
    }
}

fn parse_proof(body: &[u8], without_proof: &str) -> Option<Key> {
    let proof = body.strip_prefix(without_proof.as_bytes())?.strip_prefix(b",p=")?;
    BASE64_STANDARD.decode(proof).ok()?.try_into().ok()
}

fn malformed() -> SqlError {
    protocol_violation("malformed SCRAM message")
}
