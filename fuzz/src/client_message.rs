//! A message from a client that has logged in: its type, and then its body. The length between them is supplied.

/// The types that a session reads. Any other ends the connection undecoded.
const KINDS: &[u8] = b"QPBDECSHFdcf";

pub fn run(input: &[u8]) -> bool {
    input.split_first().is_some_and(|(kind, body)| KINDS.contains(kind) && frontend::is_client_message(*kind, body))
}

pub fn seeds() -> Vec<Vec<u8>> {
    let messages: [&[u8]; _] = [
        b"QSELECT 1\0",
        b"Pname\0SELECT $1\0\0\x01\0\0\0\x17",
        b"Bportal\0name\0\0\x01\0\0\0\x01\0\0\0\x017\0\x01\0\0",
        b"DPportal\0",
        b"Eportal\0\0\0\0\x09",
        b"CSname\0",
        b"S",
        b"H",
        b"d1,2\n",
        b"c",
        b"freason\0",
    ];
    messages.map(Vec::from).into()
}
