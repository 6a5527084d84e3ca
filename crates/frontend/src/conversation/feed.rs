//! Gathers a driver's batch of writes, so that the session can run it as one.
//!
//! A client that sends Execute after Execute without a Sync or a Flush is not waiting for their answers. So each is put
//! off, with the replies that follow it, until some other message comes, or none does for a moment.
//!
//! Invariant: the client gets the replies, and the first error, that it would have had if each had been run as it came.

use std::time::Duration;

use memory::Account;
use model::Result;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::extendedquery::Parse;
use pgwire::messages::response::CommandComplete;
use session::{Fed, Portal, Session};

use super::Conversation;

/// How long an Execute waits for the next.
pub(super) const GATHERING_TIMEOUT: Duration = Duration::from_millis(5);
const MAX_BYTES: usize = 8 << 20;
/// The session's own account pays for so much of that. It is little beside what an ordinary statement may hold.
const SESSIONS_BYTES: usize = 256 << 10;
/// The replies are a few bytes for each statement, unless a client repeats other messages between them.
const MAX_REPLY_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Feed {
    portals: Vec<Portal>,
    /// Where each one's answer belongs among the replies that have not been sent.
    places: Vec<usize>,
    bytes: usize,
    /// Pays for the rest, so that a statement which has to run singly is refused no sooner for the others that wait.
    memory: Option<Account>,
    /// Whether that was refused more, as it is once sessions hold a quarter of the pool.
    is_full: bool,
    /// The unnamed statement's last Parse, if that came since the first portal.
    parsed: Option<(String, Vec<u32>)>,
}

impl Feed {
    pub fn is_empty(&self) -> bool {
        self.portals.is_empty()
    }

    /// Whether the unnamed statement is what this would make it. If not, it is about to be.
    pub fn repeats(&mut self, parse: &Parse) -> bool {
        let is_repeated =
            self.parsed.as_ref().is_some_and(|(sql, oids)| (sql, oids) == (&parse.query, &parse.type_oids));
        if !is_repeated && !self.is_empty() {
            self.parsed = Some((parse.query.clone(), parse.type_oids.clone()));
        }
        is_repeated
    }
}

fn is_unnamed(name: &Option<String>) -> bool {
    name.as_deref().is_none_or(str::is_empty)
}

impl Conversation {
    /// Whether a message may be answered before the statements that have been put off are run.
    pub(super) fn continues_feed(&self, request: &Request) -> bool {
        let Some(first) = self.feed.portals.first() else { return true };
        let is_alike = |prepared: &session::Prepared| {
            prepared
                .statement
                .as_ref()
                .zip(first.prepared.statement.as_ref())
                .is_some_and(|(own, first)| own.feeds_with(first))
        };
        let has_room =
            self.feed.portals.len() < Session::max_feed(first) && self.feed.bytes < MAX_BYTES && !self.feed.is_full;
        self.wire.outgoing.buffer.len() < MAX_REPLY_BYTES
            && match request {
                Request::Parse(parse) => is_unnamed(&parse.name) && first.prepared.is_shown_as(&parse.query),
                Request::Bind(bind) => {
                    let prepared = self.session.prepared.get(bind.statement_name.as_deref().unwrap_or_default());
                    has_room && is_unnamed(&bind.portal_name) && prepared.is_ok_and(|prepared| is_alike(&prepared))
                }
                Request::Describe(describe) => {
                    describe.target_type == b'P'
                        && is_unnamed(&describe.name)
                        && self.session.cursors.portal("").is_some()
                }
                Request::Execute(execute) => is_unnamed(&execute.name) && self.session.cursors.portal("").is_some(),
                _ => false,
            }
    }

    /// Takes the unnamed portal.
    pub(super) fn put_off(&mut self, mut portal: Portal) {
        self.feed.bytes += portal._memory.size();
        if self.feed.bytes > SESSIONS_BYTES {
            let account = self.feed.memory.get_or_insert_with(|| self.session.memory().broker().client_account());
            let mut reservation = account.reservation();
            match reservation.try_resize(portal._memory.size()) {
                true => portal._memory = reservation,
                false => self.feed.is_full = true,
            }
        }
        self.feed.places.push(self.wire.outgoing.buffer.len());
        self.feed.portals.push(portal);
    }

    /// The session is ending, so the statements that were put off will not be run, and nothing after them is answered.
    pub(super) fn drop_feed(&mut self) {
        if let Some(&start) = std::mem::take(&mut self.feed).places.first() {
            self.wire.outgoing.buffer.truncate(start);
        }
    }

    /// After an error, the replies to the messages that followed its statement are gone.
    pub(super) async fn run_feed(&mut self) -> Result<()> {
        let Feed { mut portals, mut places, .. } = std::mem::take(&mut self.feed);
        let Some(&start) = places.first() else { return Ok(()) };
        places.push(self.wire.outgoing.buffer.len());
        let held = self.wire.outgoing.buffer.split_off(start);
        let replies_after = |position: usize| &held[places[position] - start..places[position + 1] - start];
        let mut done = 0;
        let mut max_at_once = portals.len();
        let mut may_be_together = true;
        while done < portals.len() {
            let count = if may_be_together { max_at_once.min(portals.len() - done) } else { 1 };
            if count == 1 {
                self.execute("", &mut portals[done], None).await?;
                self.wire.outgoing.buffer.extend(replies_after(done));
                done += 1;
            } else {
                portals[done]
                    .prepared
                    .statement
                    .iter()
                    .for_each(|statement| self.session.begin_recording(statement, count));
                match self.session.feed(&mut portals[done..done + count]).await? {
                    Fed::Done(tags) => {
                        self.session.end_recording_of_execute(tags.iter().map(|tag| super::rows_in(tag)).sum()).await;
                        for tag in tags {
                            self.wire.outgoing.send(CommandComplete::new(tag));
                            self.wire.outgoing.buffer.extend(replies_after(done));
                            done += 1;
                        }
                    }
                    Fed::Failed => {
                        max_at_once = count / 2;
                        continue;
                    }
                    // Halving would wait out the whole limit each time, if the first is held up by a lock.
                    Fed::TimedOut => {
                        max_at_once = 1;
                        continue;
                    }
                    Fed::Unfit => may_be_together = false,
                }
            }
            // It grows more slowly than it shrinks, so that a batch whose statements depend on each other wastes few attempts.
            max_at_once = count + count.div_ceil(4);
        }
        if self.session.cursors.portal("").is_none() {
            self.session.cursors.add_portal(String::new(), portals.pop().expect("a feed has a portal"));
        }
        Ok(())
    }
}
