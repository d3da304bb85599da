//! Opens the frames of a simulated network, to say what each is about.

use rustc_hash::FxHashMap;
use xorcast_model::NodeId;

use super::courier::{Datagram, Identity};
use super::frame::{CallId, Frame, MessageId, RequestHead};
use super::header::Header;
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
    },
}

#[derive(Default)]
pub struct Wiretap {
    boxes: FxHashMap<NodeId, (Incarnation, Session)>,
    plain: Vec<u8>,
}

impl Wiretap {
    pub fn meet(&mut self, Identity { node, incarnation, first_counter }: Identity, key: &ClusterKey) {
        self.boxes.insert(node, (incarnation, Session::new(&[extract(key)], node, incarnation, first_counter)));
    }

    /// `None` for a piece of a frame, and for one that its receiver cannot open either.
    pub fn read(&mut self, Datagram { to, bytes, .. }: &Datagram) -> Option<Subject<'_>> {
        let (header, header_len) = Header::read(bytes)?;
        let tag_of = |to| header.introduction.map(|it| it.receiver_tag).or_else(|| Some(self.boxes.get(&to)?.0.tag()));
        let binding = to.map_or(Some(Binding::default()), |to| Some(Binding { receiver: to, tag: tag_of(to)? }))?;
        let (_, session) = self.boxes.get_mut(&header.sender)?;
        let counter = if header.introduction.is_some() { header.counter } else { session.window.widen(header.counter) };
        session.open(counter, binding, bytes.split_at(header_len), &mut self.plain).then_some(())?;
        session.window.record(counter);

        let (frame, payload) = postcard::take_from_bytes(&self.plain).ok()?;
        let call = |id, is_from_caller: bool| {
            Some(Subject::Call { caller: if is_from_caller { header.sender } else { (*to)? }, id, opening: None })
        };
        let part_of = |message: MessageId| call(message.call(), !message.is_reply());
        match frame {
            Frame::Data(it) if it.index == 0 && !it.message.is_reply() => {
                let (head, request) = postcard::take_from_bytes::<RequestHead>(payload).ok()?;
                let opening = Some((Service(head.service), request));
                Some(Subject::Call { caller: header.sender, id: it.message.call(), opening })
            }
            Frame::Data(it) | Frame::Resent(it) | Frame::Parity(it) => part_of(it.message),
            Frame::Poll { message, .. } => part_of(message),
            Frame::Status(it) => call(it.message.call(), it.message.is_reply()),
            Frame::Close(id) => call(id, true),
            Frame::Received(id) | Frame::Gone(id) => call(id, false),
            Frame::Spray { service } => Some(Subject::Spray(Service(service))),
            Frame::Hello(_) | Frame::Welcome(_) => Some(Subject::Link("greetings")),
            Frame::Claim(_) => Some(Subject::Link("claims")),
            Frame::Roll(_) | Frame::Pulse(_) => Some(Subject::Link("roll calls")),
            Frame::Summary(_) => Some(Subject::Link("summaries")),
            _ => Some(Subject::Link("other")),
        }
    }
}
