//! Bounds what a session keeps under names: prepared statements and portals.

use std::collections::BTreeMap;

use pgwire::error::PgWireResult;
use pgwire::messages::extendedquery::{TARGET_TYPE_BYTE_PORTAL as PORTAL, TARGET_TYPE_BYTE_STATEMENT as STATEMENT};
use pgwire::messages::{Message, PgWireFrontendMessage};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{code, error};

const HELD_BYTES_MAX: usize = 1 << 20;
const STATEMENT_BYTES_MIN: usize = 512;
/// A portal may keep two files open, and their buffers.
const PORTAL_BYTES_MIN: usize = HELD_BYTES_MAX / 16;

/// A parsed statement takes this much for each parameter or call, which is many times its text.
const PIECE_BYTES: usize = 128;
/// A session's pieces up to this size are never refused for those of others.
const OWN_PIECES_BYTES: usize = 512 << 10;
/// For the rest, of all sessions.
static PIECES_ROOM: Semaphore = Semaphore::const_new(96 << 20);

/// By kind and name. The unnamed ones have the empty name.
#[derive(Default)]
pub struct Held(BTreeMap<(u8, String), Size>);

struct Size {
    /// Of its message. An unnamed one counts none.
    bytes: usize,
    pieces_bytes: usize,
    room: SemaphorePermit<'static>,
}

/// What a message will change, if it succeeds.
pub struct Change((u8, String), Option<Size>);

impl Held {
    pub fn admit(&self, message: &PgWireFrontendMessage) -> PgWireResult<Option<Change>> {
        let key = |kind, name: &Option<String>| (kind, name.clone().unwrap_or_default());
        let (key, bytes, pieces_bytes) = match message {
            PgWireFrontendMessage::Parse(it) => {
                let pieces = it.query.bytes().filter(|byte| b"$(".contains(byte)).count();
                (key(STATEMENT, &it.name), it.message_length().max(STATEMENT_BYTES_MIN), pieces * PIECE_BYTES)
            }
            PgWireFrontendMessage::Bind(it) if it.portal_name.is_some() => {
                // It keeps its statement, even once that is closed.
                let pieces_bytes = self.0.get(&key(STATEMENT, &it.statement_name)).map_or(0, |it| it.pieces_bytes);
                (key(PORTAL, &it.portal_name), it.message_length().max(PORTAL_BYTES_MIN), pieces_bytes)
            }
            PgWireFrontendMessage::Close(it) => return Ok(Some(Change(key(it.target_type, &it.name), None))),
            _ => return Ok(None),
        };
        let (others, bytes) = (self.0.iter().filter(|it| *it.0 != key), if key.1.is_empty() { 0 } else { bytes });
        let full =
            |who| error(code::PAST_LIMIT, format!("{who} has too many prepared statements and portals: close some"));
        if others.clone().map(|it| it.1.bytes).sum::<usize>() + bytes > HELD_BYTES_MAX {
            return Err(full("this session"));
        }
        let own_bytes: usize = others.map(|(_, it)| it.pieces_bytes - it.room.num_permits()).sum();
        let shared_bytes = (own_bytes + pieces_bytes).saturating_sub(OWN_PIECES_BYTES);
        let room = PIECES_ROOM.try_acquire_many(shared_bytes as u32).map_err(|_| full("this box"))?;
        Ok(Some(Change(key, Some(Size { bytes, pieces_bytes, room }))))
    }

    pub fn apply(&mut self, Change(key, size): Change) {
        match size {
            None => self.0.remove(&key),
            Some(size) => self.0.insert(key, size),
        };
    }

    pub fn close_portals(&mut self) {
        self.0.retain(|(kind, _), _| *kind != PORTAL);
    }

    /// One statement or all. Returns their names.
    pub fn deallocate(&mut self, only: Option<&String>) -> Vec<String> {
        let is_meant = |name: &String| !name.is_empty() && only.is_none_or(|only| only == name);
        let named = self.0.extract_if(.., |(kind, name), _| *kind == STATEMENT && is_meant(name));
        named.map(|((_, name), _)| name).collect()
    }
}

#[cfg(test)]
mod tests {
    use pgwire::messages::extendedquery::Parse;

    use super::*;

    fn session_with(parameters: usize) -> PgWireResult<Held> {
        let (mut held, parse) = (Held::default(), Parse::new(Some("p".into()), "$1,".repeat(parameters), Vec::new()));
        held.admit(&PgWireFrontendMessage::Parse(parse))?.into_iter().for_each(|change| held.apply(change));
        Ok(held)
    }

    #[test]
    fn sessions_share_the_room_for_what_long_statements_become() {
        let sessions = Vec::from_iter((0..64).map_while(|_| session_with(60_000).ok()));
        assert!((8..32).contains(&sessions.len()) && session_with(100).is_ok());
        drop(sessions);
        assert!(session_with(60_000).is_ok());
    }
}
