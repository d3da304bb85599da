//! Opens the frames of a simulated network, to say what each is about.

use ring::hkdf::Prk;
use rustc_hash::FxHashMap;
use xorcast_model::NodeId;

use super::frame::{CallId, Frame, MessageId, RequestHead};
use super::header::{Header, Introduction};
use super::session::{Binding, Session, extract};
use crate::{ClusterKey, Incarnation, Service};

#[derive(Clone, Copy)]
pub enum Subject<'a> {
    /// The link's own business.
    Link(&'static str),
    Spray(Service),
    /// Any part of a call: its request, its reply, a poll or an acknowledgement.
    Call {
        caller: NodeId,
        id: CallId,
        /// The first frame of a request has its service, and its first bytes.
        opening: Option<(Service, &'a [u8])>,
        part: Part,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    Request,
    Reply,
    Repair,
    Poll,
    /// What a receiver lacks, and its credit.
    Status,
    Acknowledgement,
}

/// It must see each box introduce itself.
pub struct Wiretap {
    key: [Prk; 1],
    senders: FxHashMap<NodeId, (Incarnation, Session)>,
    /// What the last box to name each receiver believed of its incarnation.
    tags: FxHashMap<NodeId, u32>,
    plain: Vec<u8>,
}

impl Wiretap {
    pub fn new(key: &ClusterKey) -> Self {
        Self { key: [extract(key)], senders: FxHashMap::default(), tags: FxHashMap::default(), plain: Vec::new() }
    }

    /// `None` for a piece of a frame, and for one that cannot be opened.
    pub fn read(&mut self, to: Option<NodeId>, bytes: &[u8]) -> Option<Subject<'_>> {
        let (header, header_len) = Header::read(bytes)?;
        let from = header.sender;
        if let Some(Introduction { incarnation, receiver_tag, .. }) = header.introduction {
            if self.senders.get(&from).is_none_or(|it| it.0 != incarnation) {
                self.senders.insert(from, (incarnation, Session::new(&self.key, from, incarnation, header.counter)));
            }
            self.tags.extend(to.filter(|_| receiver_tag != 0).map(|to| (to, receiver_tag)));
        }
        let binding = match to {
            Some(receiver) => {
                let tag = header.introduction.map(|it| it.receiver_tag).or(self.tags.get(&receiver).copied())?;
                Binding { receiver, tag }
            }
            None => Binding::default(),
        };
        let (_, session) = self.senders.get_mut(&from)?;
        let counter = if header.introduction.is_some() { header.counter } else { session.window.widen(header.counter) };
        session.open(counter, binding, bytes.split_at(header_len), &mut self.plain).then_some(())?;
        session.window.record(counter);

        let (frame, payload) = postcard::take_from_bytes(&self.plain).ok()?;
        let call = |id, is_from_caller: bool, part| {
            Some(Subject::Call { caller: if is_from_caller { from } else { to? }, id, opening: None, part })
        };
        let part_of = |message: MessageId, part| call(message.call(), !message.is_reply(), part);
        match frame {
            Frame::Data(it) if it.index == 0 && !it.message.is_reply() => {
                let (head, request) = postcard::take_from_bytes::<RequestHead>(payload).ok()?;
                let opening = Some((Service(head.service), request));
                Some(Subject::Call { caller: from, id: it.message.call(), opening, part: Part::Request })
            }
            Frame::Data(it) => part_of(it.message, if it.message.is_reply() { Part::Reply } else { Part::Request }),
            Frame::Resent(it) | Frame::Parity(it) => part_of(it.message, Part::Repair),
            Frame::Poll { message, .. } => part_of(message, Part::Poll),
            Frame::Status(it) => call(it.message.call(), it.message.is_reply(), Part::Status),
            Frame::Close(id) => call(id, true, Part::Acknowledgement),
            Frame::Received(id) | Frame::Gone(id) => call(id, false, Part::Acknowledgement),
            Frame::Spray { service } => Some(Subject::Spray(Service(service))),
            Frame::Hello(_) | Frame::Welcome(_) => Some(Subject::Link("greetings")),
            Frame::Claim(_) => Some(Subject::Link("claims")),
            Frame::Roll(_) | Frame::Pulse(_) => Some(Subject::Link("roll calls")),
            Frame::Summary(_) => Some(Subject::Link("summaries")),
            _ => Some(Subject::Link("other")),
        }
    }
}
