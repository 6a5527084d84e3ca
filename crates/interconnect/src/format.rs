//! The formats of a frame's header, and of the interconnect's own calls.

use bytes::Bytes;
use model::{QueryId, Site};

use crate::Channel;
use crate::inbox::{Answer, Notice};
use crate::link::{Header, StreamId};
use crate::mailbox::MailboxKey;
use crate::stalls::Echo;
use crate::streams::Leg;
use crate::watchdog::{AtWork, Status};

model::formats! {
    enum Notice {
        0 => Rows {
            0 => rows: u64,
            1 => bytes: usize,
            2 => granted: bool,
            3 => total: Option<u64>,
            #[since(V6)] 4 => refill: usize,
            #[since(V6)] 5 => progress: u64,
        },
        1 => Want { 0 => bytes: usize },
        2 => Hello,
        3 => End { 0 => rows: u64 },
        #[since(V2)] 57 => Bypassed { 0 => rows: u64 },
        #[since(V2)] 58 => Expect { 0 => senders: Vec<Site> },
    }

    enum Answer { 0 => Refill { 0 => bytes: usize }, 1 => Grant, 2 => HangUp }

    enum Header {
        0 => Call { 0 => id: u64, 1 => name: String },
        1 => Cancel { 0 => id: u64 },
        2 => Reply { 0 => id: u64 },
        3 => Notice(0 => stream_id: StreamId, 1 => notice: Notice),
        4 => Answer(0 => stream_id: StreamId, 1 => answer: Answer),
    }

    struct StreamId { 0 => query: QueryId, 1 => channel: Channel, 2 => from: Site, 3 => to: Site }
    enum Leg { 0 => First, 1 => Second, #[since(V2)] 57 => FirstHandover, #[since(V2)] 58 => SecondHandover }
    call AtWork(0 => mailbox_keys: Vec<MailboxKey>)

    enum Status { 0 => AtWork, 1 => InDoubt, 2 => Gone }
    #[since(V2)] call Echo(0 => bytes: Bytes)
}
