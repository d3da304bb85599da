//! Bounds what a session keeps under names: prepared statements and portals.

use std::collections::BTreeMap;

use pgwire::error::PgWireResult;
use pgwire::messages::extendedquery::{TARGET_TYPE_BYTE_PORTAL as PORTAL, TARGET_TYPE_BYTE_STATEMENT as STATEMENT};
use pgwire::messages::{Message, PgWireFrontendMessage};

use crate::{code, error};

const HELD_BYTES_MAX: usize = 1 << 20;
const STATEMENT_BYTES_MIN: usize = 512;
/// A portal may keep two files open, and their buffers.
const PORTAL_BYTES_MIN: usize = HELD_BYTES_MAX / 16;

/// The bytes of each, by kind and name.
#[derive(Default)]
pub struct Held(BTreeMap<(u8, String), usize>);

/// What a message will change, if it succeeds.
pub struct Change((u8, String), usize);

impl Held {
    pub fn admit(&self, message: &PgWireFrontendMessage) -> PgWireResult<Option<Change>> {
        let (kind, name, bytes) = match message {
            PgWireFrontendMessage::Parse(it) => (STATEMENT, &it.name, it.message_length().max(STATEMENT_BYTES_MIN)),
            PgWireFrontendMessage::Bind(it) => (PORTAL, &it.portal_name, it.message_length().max(PORTAL_BYTES_MIN)),
            PgWireFrontendMessage::Close(it) => (it.target_type, &it.name, 0),
            _ => return Ok(None),
        };
        let Some(key) = name.clone().map(|name| (kind, name)) else { return Ok(None) };
        if self.0.values().sum::<usize>() - self.0.get(&key).unwrap_or(&0) + bytes > HELD_BYTES_MAX {
            return Err(error(
                code::PAST_LIMIT,
                "this session has too many prepared statements and portals: close some",
            ));
        }
        Ok(Some(Change(key, bytes)))
    }

    pub fn apply(&mut self, Change(key, bytes): Change) {
        match bytes {
            0 => self.0.remove(&key),
            _ => self.0.insert(key, bytes),
        };
    }

    pub fn close_portals(&mut self) {
        self.0.retain(|(kind, _), _| *kind != PORTAL);
    }

    /// One statement or all. Returns their names.
    pub fn deallocate(&mut self, only: Option<&String>) -> Vec<String> {
        let named = self.0.extract_if(.., |(kind, name), _| *kind == STATEMENT && only.is_none_or(|only| only == name));
        named.map(|((_, name), _)| name).collect()
    }
}
