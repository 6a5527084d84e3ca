//! What is kept of a password: a SCRAM-SHA-256 verifier (RFC 5802 and 7677), in PostgreSQL's format.
//!
//! The password is stretched with a salt into a *client key* and a *server key*. The verifier keeps the server key,
//! and only a hash of the client key. So it can check a client's proof, but cannot make one.
//!
//! Invariant: no secret is compared in a time that depends on where it differs, and `Debug` shows none.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::{Result, SqlError, SqlState};

/// What the system catalogs show in place of a verifier.
pub const HIDDEN_PASSWORD: &str = "********";
pub const MECHANISM: &str = "SCRAM-SHA-256";
pub const MAX_PASSWORD_BYTES: usize = 1024;
/// PostgreSQL's.
const ITERATIONS: u32 = 4096;
/// A role chooses its own verifier, and the console does this much work to log in with its password.
const MAX_ITERATIONS: u32 = 1 << 20;
const MAX_SALT_BYTES: usize = 256;

pub type Key = [u8; 32];
pub type Salt = [u8; 16];

#[derive(Clone, PartialEq)]
pub struct Verifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub(crate) stored_key: Key,
    pub(crate) server_key: Key,
}

impl Verifier {
    /// The salt must be random.
    pub fn new(password: &str, salt: Salt) -> Self {
        Self::derive(password, &salt, ITERATIONS)
    }

    fn derive(password: &str, salt: &[u8], iterations: u32) -> Self {
        // Clients too use a password as it is, if it cannot be normalised.
        let password = stringprep::saslprep(password).unwrap_or(password.into());
        let salted = pbkdf2::pbkdf2_hmac_array::<Sha256, 32>(password.as_bytes(), salt, iterations);
        let stored_key = Sha256::digest(hmac(&salted, b"Client Key")).into();
        Self { iterations, salt: salt.to_vec(), stored_key, server_key: hmac(&salted, b"Server Key") }
    }

    /// One that no password matches, for a name that has none. To whoever lacks `secret`, it looks like any other: its
    /// salt differs from name to name, and is the same each time and on each coordinator.
    pub fn decoy(name: &str, secret: &Verifier) -> Self {
        let salt = hmac(&secret.stored_key, format!("decoy {name}").as_bytes());
        let salt = salt[..size_of::<Salt>()].to_vec();
        Self { iterations: ITERATIONS, salt, stored_key: Key::default(), server_key: Key::default() }
    }

    /// Checks a client's proof of the messages so far. If it is good, returns the server's own.
    pub fn countersign(&self, transcript: &str, proof: &Key) -> Option<Key> {
        let signature = hmac(&self.stored_key, transcript.as_bytes());
        let client_key: Key = std::array::from_fn(|n| proof[n] ^ signature[n]);
        let is_good = Sha256::digest(client_key).as_slice().ct_eq(&self.stored_key);
        bool::from(is_good).then(|| hmac(&self.server_key, transcript.as_bytes()))
    }
}

fn hmac(key: &Key, message: &[u8]) -> Key {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    mac.chain_update(message).finalize().into_bytes().into()
}

impl fmt::Display for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [salt, stored, server] =
            [&self.salt[..], &self.stored_key, &self.server_key].map(|bytes| BASE64_STANDARD.encode(bytes));
        write!(f, "{MECHANISM}${}:{salt}${stored}:{server}", self.iterations)
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier")
    }
}

impl FromStr for Verifier {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (stretching, keys) = text.strip_prefix(MECHANISM)?.strip_prefix('$')?.split_once('$')?;
            let ((iterations, salt), (stored, server)) = (stretching.split_once(':')?, keys.split_once(':')?);
            let bytes = |text| BASE64_STANDARD.decode(text).ok();
            Some(Self {
                iterations: iterations.parse().ok().filter(|count| (1..=MAX_ITERATIONS).contains(count))?,
                salt: bytes(salt).filter(|salt| (1..=MAX_SALT_BYTES).contains(&salt.len()))?,
                stored_key: bytes(stored)?.try_into().ok()?,
                server_key: bytes(server)?.try_into().ok()?,
            })
        };
        parse().ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid SCRAM secret"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_exchange_in_rfc_7677_is_accepted_and_countersigned_and_no_other() {
        let bytes = |text| BASE64_STANDARD.decode(text).unwrap();
        let verifier = Verifier::new("pencil", bytes("W22ZaJ0SNY7soEsUEjb6gQ==").try_into().unwrap());
        let nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let transcript =
            format!("n=user,r=rOprNGfwEbeRWgbNEkqO,r={nonce},s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096,c=biws,r={nonce}");
        let proof = bytes("dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=").try_into().unwrap();
        let signature = verifier.countersign(&transcript, &proof).unwrap();
        assert_eq!(BASE64_STANDARD.encode(signature), "6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        assert_eq!(verifier.countersign(&transcript.replace("user", "root"), &proof), None);
    }

    #[test]
    fn a_verifier_is_read_back_from_its_text() {
        let verifier: Verifier = Verifier::new("pencil", [7; 16]).to_string().parse().unwrap();
        assert!(verifier == Verifier::new("pencil", [7; 16]) && verifier != Verifier::new("pen", [7; 16]));
    }
}
