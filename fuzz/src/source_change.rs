//! A message of a subscription's stream of changes.

use replication::pgoutput::Event;

pub fn run(input: &[u8]) -> bool {
    Event::decode(input.to_vec().into()).is_ok()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let changes: [&[u8]; 6] = [
        b"B\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0\x01\0\0\0\x02",
        b"R\0\0\0\x07public\0t\0d\0\x01\x01id\0\0\0\0\x17\xff\xff\xff\xff",
        b"I\0\0\0\x07N\0\x02t\0\0\0\x011n",
        b"U\0\0\0\x07K\0\x02t\0\0\0\x011nN\0\x02t\0\0\0\x012u",
        b"D\0\0\0\x07O\0\x01n",
        b"T\0\0\0\x01\0\0\0\0\x07",
    ];
    let keepalive = [&b"k"[..], &[0; 17]].concat();
    changes.iter().map(|change| [&b"w"[..], &[0; 24], change].concat()).chain([keepalive]).collect()
}
