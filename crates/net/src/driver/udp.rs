//! Real UDP: one multicast address for a segment, and unicast otherwise.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use nix::errno::Errno;
use nix::libc;
use nix::sys::socket::sockopt::ReceiveTimestamp;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrIn, recvmmsg, sendmsg, setsockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};
use tokio::time::Instant;
use xorcast_model::NodeId;

use super::{Addresses, Driver, Received};
use crate::protocol::{
    AUDIENCE_OFFSET, Audience, CLASS_SHIFT, DATAGRAM_BYTES_MAX, Datagram, FLAG_OFFSET, FULL_BYTES_MIN, LONG_FORM,
};
use crate::watched::Watched;
use crate::{BoxConfig, Class};

/// The kernel grants less if its limit is lower, and the link works with that too.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// What a frame can take of that, with a network card that gives each a page.
const BUFFERED_FRAME_BYTES: usize = 5 << 10;
/// "Lower effort" (RFC 8622), as the type-of-service byte.
const BULK_TOS: u8 = 1 << 2;
/// A segmented send must fit one UDP datagram.
const SEND_BATCH_MAX: usize = 44;
const RECEIVE_BATCH_MAX: usize = 32;
const RECEIVE_BATCHES_MAX: usize = 128;
/// One byte more than is valid, so that an oversized datagram is seen as such.
const SLOT_BYTES: usize = DATAGRAM_BYTES_MAX + 1;
/// Longer than the time between two roll calls on the thinnest link. A monitor hears its own.
const REJOIN_AFTER: Duration = Duration::from_millis(1500);

pub struct Udp {
    me: NodeId,
    unicast: Watched<UdpSocket>,
    multicast: Membership,
    room_frames: usize,
    heard_group_at: Instant,
    /// When we last tried to.
    joined_at: Instant,
    /// Sends what `unicast` has no room for, from any port.
    spare: Option<UdpSocket>,
    own_ip: Ipv4Addr,
    group: SocketAddrV4,
    addresses: Addresses,
    /// Cleared if the kernel or the network card cannot split a send into datagrams.
    segmentation: bool,
    slots: Vec<u8>,
    headers: MultiHeaders<()>,
}

/// The kernel gives each multicast frame that is for us to one of these.
struct Membership {
    prompt: Watched<UdpSocket>,
    may_wait: Watched<UdpSocket>,
}

impl Udp {
    pub fn open(own: &BoxConfig, group: SocketAddrV4, addresses: Addresses) -> io::Result<Self> {
        let address = own.address.expect("a box on a real segment has an address");
        let explain =
            |error: io::Error| io::Error::new(error.kind(), format!("cannot use {address} and {group}: {error}"));
        let unicast = bind_sender(address).and_then(Watched::new);
        let (unicast, multicast) = (unicast.map_err(explain)?, join(own.id, *address.ip(), group).map_err(explain)?);
        Ok(Self {
            me: own.id,
            heard_group_at: Instant::now(),
            joined_at: Instant::now(),
            room_frames: SockRef::from(multicast.may_wait.socket()).recv_buffer_size()? / BUFFERED_FRAME_BYTES,
            unicast,
            multicast,
            spare: None,
            own_ip: *address.ip(),
            group,
            addresses,
            segmentation: true,
            slots: vec![0; SLOT_BYTES * RECEIVE_BATCH_MAX],
            headers: MultiHeaders::preallocate(RECEIVE_BATCH_MAX, Some(nix::cmsg_space!(TimeVal))),
        })
    }

    /// The kernel ties both ways of multicast to an interface, and does not follow our address to a new one.
    fn leave_and_join(&mut self) -> io::Result<()> {
        SockRef::from(self.unicast.socket()).set_multicast_if_v4(&self.own_ip)?;
        // The kernel sends an IGMP report only for an interface that is no member. One that was deleted has left already.
        for member in [&self.multicast.prompt, &self.multicast.may_wait] {
            _ = member.socket().leave_multicast_v4(self.group.ip(), &self.own_ip);
        }
        (self.multicast, self.spare) = (join(self.me, self.own_ip, self.group)?, None);
        Ok(())
    }

    /// Never waits. Datagrams for a box that has lost power stay in the kernel for 3 s, while ARP asks for it, and count
    /// against their socket all that time. A dozen such boxes would keep one socket full, and silence this box too.
    fn send_batch(&mut self, batch: &[Datagram], to: SocketAddrV4) -> io::Result<usize> {
        let parts: Vec<_> = batch.iter().map(|datagram| IoSlice::new(&datagram.bytes)).collect();
        let (tos, size) = (if batch[0].class.is_bulk() { BULK_TOS } else { 0 }, batch[0].bytes.len() as u16);
        let options = [ControlMessage::Ipv4Tos(&tos), ControlMessage::UdpGsoSegments(&size)];
        let options = &options[..if batch.len() > 1 { 2 } else { 1 }];
        let send = |socket| sendmsg(socket, &parts, options, MsgFlags::empty(), Some(&SockaddrIn::from(to)));
        for socket in [self.unicast.socket().as_raw_fd()].into_iter().chain(self.spare.as_ref().map(AsRawFd::as_raw_fd))
        {
            match send(socket) {
                Err(Errno::EAGAIN) => {}
                sent => return Ok(sent?),
            }
        }
        // The kernel still sends what a closed socket held, and bounds each queue in which that waits.
        Ok(send(self.spare.insert(bind_sender(SocketAddrV4::new(self.own_ip, 0))?).as_raw_fd())?)
    }
}

fn join(me: NodeId, own_ip: Ipv4Addr, group: SocketAddrV4) -> io::Result<Membership> {
    let member = |takes_waiting| {
        Watched::new(bind(group, |socket| {
            socket.set_reuse_address(true)?;
            socket.attach_filter(&filter(Audience::of([me]), takes_waiting))?;
            socket.join_multicast_v4(group.ip(), &own_ip)
        })?)
    };
    Ok(Membership { prompt: member(false)?, may_wait: member(true)? })
}

fn bind_sender(address: SocketAddrV4) -> io::Result<UdpSocket> {
    bind(address, |socket| {
        socket.set_multicast_if_v4(address.ip())?;
        socket.set_multicast_ttl_v4(1)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)
    })
}

fn bind(address: SocketAddrV4, prepare: impl FnOnce(&Socket) -> io::Result<()>) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    setsockopt(&socket, ReceiveTimestamp, &true)?;
    prepare(&socket)?;
    socket.bind(&SocketAddr::V4(address).into())?;
    Ok(socket.into())
}

/// Has the kernel drop multicast frames that are for others, so that they neither wake us nor fill our buffer. Of the
/// rest it passes either those that [may wait](crate::protocol::Header::may_wait), or those that may not.
fn filter(own: Audience, takes_waiting: bool) -> Vec<SockFilter> {
    use libc::{
        BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_LEN, BPF_RET, BPF_W,
    };
    const UDP_HEADER_BYTES: usize = 8;
    // Places in the program.
    const FLAGGED: u8 = 11;
    const WAITING: u8 = 13;
    const PROMPT: u8 = 14;
    const NOT_OURS: u8 = 15;
    const NEXT: u8 = 0;
    let with_header = |bytes: usize| (UDP_HEADER_BYTES + bytes) as u32;
    let load = |size, offset| (BPF_LD | size | BPF_ABS, with_header(offset), [NEXT; 2]);
    let pass_if = |passes| (BPF_RET, if passes { u32::MAX } else { 0 }, [NEXT; 2]);
    let is_class = |class: Class| (BPF_JMP | BPF_JEQ, (class as u32) << CLASS_SHIFT, [PROMPT, NEXT]);
    let program = [
        load(BPF_W, AUDIENCE_OFFSET),
        (BPF_JMP | BPF_JSET, own.places, [NEXT, NOT_OURS]),
        load(BPF_H, AUDIENCE_OFFSET + 4),
        (BPF_JMP | BPF_JSET, own.blocks.into(), [NEXT, NOT_OURS]),
        load(BPF_B, 0),
        (BPF_JMP | BPF_JSET, LONG_FORM.into(), [FLAGGED, NEXT]),
        (BPF_ALU | BPF_AND, 7 << CLASS_SHIFT, [NEXT; 2]),
        is_class(Class::Control),
        is_class(Class::Consensus),
        (BPF_LD | BPF_W | BPF_LEN, 0, [NEXT; 2]),
        (BPF_JMP | BPF_JGE, with_header(FULL_BYTES_MIN), [WAITING, PROMPT]),
        load(BPF_B, FLAG_OFFSET),
        (BPF_JMP | BPF_JSET, 1, [WAITING, PROMPT]),
        pass_if(takes_waiting),
        pass_if(!takes_waiting),
        pass_if(false),
    ];
    let step = |(at, (code, value, targets)): (u8, (u32, u32, [u8; 2]))| {
        let [if_so, if_not] = targets.map(|target| target.saturating_sub(at + 1));
        SockFilter::new(code as u16, if_so, if_not, value)
    };
    (0..).zip(program).map(step).collect()
}

/// Each datagram comes with the time when it arrived.
type Stamped = (Option<SystemTime>, Bytes);

fn drain(socket: &Watched<UdpSocket>, slots: &mut [u8], headers: &mut MultiHeaders<()>, datagrams: &mut Vec<Stamped>) {
    for _ in 0..RECEIVE_BATCHES_MAX {
        let read = |socket: &UdpSocket| {
            let mut slots = slots.chunks_mut(SLOT_BYTES);
            let mut parts = [(); RECEIVE_BATCH_MAX].map(|()| [IoSliceMut::new(slots.next().unwrap_or_default())]);
            let before = datagrams.len();
            for message in recvmmsg(socket.as_raw_fd(), headers, &mut parts, MsgFlags::empty(), None)? {
                let stamp = message.cmsgs().ok().and_then(|mut all| match all.next()? {
                    ControlMessageOwned::ScmTimestamp(at) => u64::try_from(at.num_microseconds()).ok(),
                    _ => None,
                });
                let arrived_at = stamp.map(|micros| SystemTime::UNIX_EPOCH + Duration::from_micros(micros));
                datagrams.extend(message.iovs().next().map(|bytes| (arrived_at, Bytes::copy_from_slice(bytes))));
            }
            // A short batch has emptied the socket.
            if datagrams.len() - before < RECEIVE_BATCH_MAX { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        };
        if socket.try_read(read).is_err() {
            return;
        }
    }
}

impl Driver for Udp {
    async fn readable(&mut self) {
        tokio::select! { biased;
            () = self.unicast.readable() => {}
            () = self.multicast.prompt.readable() => {}
            () = self.multicast.may_wait.readable() => {}
        }
    }

    /// No call may overtake the spray that was sent before it. So sprays are read last, and all is put in order.
    async fn receive(&mut self, datagrams: &mut Vec<Received>) {
        let [mut unicast, mut prompt, mut all] = Default::default();
        drain(&self.unicast, &mut self.slots, &mut self.headers, &mut unicast);
        drain(&self.multicast.prompt, &mut self.slots, &mut self.headers, &mut prompt);
        drain(&self.multicast.may_wait, &mut self.slots, &mut self.headers, &mut all);
        all.append(&mut prompt);
        if !all.is_empty() {
            self.heard_group_at = Instant::now();
        } else if self.heard_group_at.elapsed() > REJOIN_AFTER {
            self.rejoin();
        }
        all.append(&mut unicast);
        all.sort_by_key(|&(arrived_at, _)| arrived_at);
        let now = SystemTime::now();
        datagrams.extend(all.into_iter().map(|(arrived_at, datagram)| Received::new(datagram, arrived_at, now)));
    }

    fn set_dozing(&mut self, is_dozing: bool) {
        // If that fails, it is tried again at the next wake, and meanwhile read at each.
        _ = self.multicast.may_wait.set_waking(!is_dozing);
    }

    fn room_frames(&self) -> usize {
        self.room_frames
    }

    fn rejoin(&mut self) {
        if self.joined_at.elapsed() > REJOIN_AFTER {
            self.joined_at = Instant::now();
            _ = self
                .leave_and_join()
                .inspect_err(|error| tracing::debug!(%error, "the multicast group cannot be joined"));
        }
    }

    async fn send(&mut self, datagrams: Vec<Datagram>) {
        let mut rest = &datagrams[..];
        while let Some(first) = rest.first() {
            let alike = |other: &&Datagram| {
                (other.to, other.class, other.bytes.len()) == (first.to, first.class, first.bytes.len())
            };
            let count = rest.iter().take(if self.segmentation { SEND_BATCH_MAX } else { 1 }).take_while(alike).count();
            let to =
                first.to.map_or(Some(self.group), |node| self.addresses.find(node, |config| config.address).flatten());
            if let Some(to) = to
                && let Err(error) = self.send_batch(&rest[..count], to)
            {
                tracing::debug!(%error, %to, "a datagram was not sent");
                if count > 1
                    && matches!(
                        error.raw_os_error().map(Errno::from_raw),
                        Some(Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE)
                    )
                {
                    self.segmentation = false;
                    continue;
                }
            }
            rest = &rest[count..];
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;
    use crate::Incarnation;
    use crate::protocol::{Header, Introduction};

    #[test]
    fn the_kernel_sorts_frames_as_the_header_says() {
        let (me, sender) = (NodeId(3), UdpSocket::bind("127.0.0.1:0").unwrap());
        let sockets = [false, true].map(|takes_waiting| {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            SockRef::from(&socket).attach_filter(&filter(Audience::of([me]), takes_waiting)).unwrap();
            (socket, takes_waiting)
        });
        let long = |flag| Some(Introduction { incarnation: Incarnation(1), age_ms: 0, receiver_tag: 0, flag });
        let frame = |(class, to, introduction, len)| {
            let (audience, mut bytes) = (Some(Audience::of([to])), Vec::new());
            let (is_piece, isolated) = (false, true);
            Header { class, sender: NodeId(0), is_piece, isolated, audience, counter: 0, introduction }
                .write(&mut bytes);
            bytes.resize(if introduction.is_some() { 60.max(len) } else { len }, 0xff);
            (to, bytes)
        };
        let classes = Class::ALL.into_iter().chain([Class::Consensus]);
        let lengths = [30, FULL_BYTES_MIN - 1, FULL_BYTES_MIN];
        let frames =
            iproduct!(classes, [me, NodeId(4), NodeId(35)], [None, long(false), long(true)], lengths).map(frame);
        for ((to, bytes), (socket, takes_waiting)) in iproduct!(frames, &sockets) {
            sender.send_to(&bytes, socket.local_addr().unwrap()).unwrap();
            let is_wanted = to == me && Header::may_wait(&bytes) == *takes_waiting;
            socket.set_nonblocking(!is_wanted).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            let mut slot = [0; SLOT_BYTES];
            let passed = socket.recv(&mut slot).ok().map(|len| &slot[..len]);
            assert_eq!(passed, is_wanted.then_some(&bytes[..]));
        }
    }
}
