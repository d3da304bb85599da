//! Real UDP: one multicast address for a segment, and unicast otherwise.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{self, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::Bytes;
use nix::errno::Errno;
use nix::libc;
use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrIn, recvmmsg, sendmsg};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::Instant;
use xorcast_model::NodeId;

use super::{Addresses, Driver};
use crate::BoxConfig;
use crate::protocol::{AUDIENCE_OFFSET, Audience, DATAGRAM_BYTES_MAX, Datagram};

/// The kernel grants less if its limit is lower, and the link works with that too.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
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
    unicast: UdpSocket,
    multicast: UdpSocket,
    heard_group_at: Instant,
    /// When we last tried to.
    joined_at: Instant,
    /// Sends what `unicast` has no room for, from any port.
    spare: Option<net::UdpSocket>,
    own_ip: Ipv4Addr,
    group: SocketAddrV4,
    addresses: Addresses,
    /// Cleared if the kernel or the network card cannot split a send into datagrams.
    segmentation: bool,
    slots: Vec<u8>,
}

impl Udp {
    pub fn open(own: &BoxConfig, group: SocketAddrV4, addresses: Addresses) -> io::Result<Self> {
        let address = own.address.expect("a box on a real segment has an address");
        let explain =
            |error: io::Error| io::Error::new(error.kind(), format!("cannot use {address} and {group}: {error}"));
        let unicast = bind_sender(address).and_then(UdpSocket::from_std);
        let (unicast, multicast) = (unicast.map_err(explain)?, join(own.id, *address.ip(), group).map_err(explain)?);
        Ok(Self {
            me: own.id,
            heard_group_at: Instant::now(),
            joined_at: Instant::now(),
            unicast,
            multicast,
            spare: None,
            own_ip: *address.ip(),
            group,
            addresses,
            segmentation: true,
            slots: vec![0; SLOT_BYTES * RECEIVE_BATCH_MAX],
        })
    }

    /// The kernel ties both ways of multicast to an interface, and does not follow our address to a new one.
    fn leave_and_join(&mut self) -> io::Result<()> {
        SockRef::from(&self.unicast).set_multicast_if_v4(&self.own_ip)?;
        // The kernel sends an IGMP report only for an interface that is no member. One that was deleted has left already.
        _ = self.multicast.leave_multicast_v4(*self.group.ip(), self.own_ip);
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
        for socket in [self.unicast.as_raw_fd()].into_iter().chain(self.spare.as_ref().map(AsRawFd::as_raw_fd)) {
            match send(socket) {
                Err(Errno::EAGAIN) => {}
                sent => return Ok(sent?),
            }
        }
        // The kernel still sends what a closed socket held, and bounds each queue in which that waits.
        Ok(send(self.spare.insert(bind_sender(SocketAddrV4::new(self.own_ip, 0))?).as_raw_fd())?)
    }
}

fn join(me: NodeId, own_ip: Ipv4Addr, group: SocketAddrV4) -> io::Result<UdpSocket> {
    UdpSocket::from_std(bind(group, |socket| {
        socket.set_reuse_address(true)?;
        socket.attach_filter(&audience_filter(Audience::of([me])))?;
        socket.join_multicast_v4(group.ip(), &own_ip)
    })?)
}

fn bind_sender(address: SocketAddrV4) -> io::Result<net::UdpSocket> {
    bind(address, |socket| {
        socket.set_multicast_if_v4(address.ip())?;
        socket.set_multicast_ttl_v4(1)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)
    })
}

fn bind(address: SocketAddrV4, prepare: impl FnOnce(&Socket) -> io::Result<()>) -> io::Result<net::UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    prepare(&socket)?;
    socket.bind(&SocketAddr::V4(address).into())?;
    Ok(socket.into())
}

/// Has the kernel drop multicast frames that are for others, so that they neither wake us nor fill our buffer.
fn audience_filter(own: Audience) -> [SockFilter; 6] {
    const UDP_HEADER_BYTES: usize = 8;
    let at = (UDP_HEADER_BYTES + AUDIENCE_OFFSET) as u32;
    let step = |code: u32, skip_if_not, value| SockFilter::new(code as u16, 0, skip_if_not, value);
    [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, at),
        step(libc::BPF_JMP | libc::BPF_JSET, 3, own.places),
        step(libc::BPF_LD | libc::BPF_H | libc::BPF_ABS, 0, at + 4),
        step(libc::BPF_JMP | libc::BPF_JSET, 1, own.blocks.into()),
        step(libc::BPF_RET, 0, u32::MAX),
        step(libc::BPF_RET, 0, 0),
    ]
}

fn drain(socket: &UdpSocket, slots: &mut [u8], datagrams: &mut Vec<Bytes>) {
    for _ in 0..RECEIVE_BATCHES_MAX {
        let read = || {
            let mut headers = MultiHeaders::<()>::preallocate(RECEIVE_BATCH_MAX, None);
            let mut parts: Vec<_> = slots.chunks_mut(SLOT_BYTES).map(|slot| [IoSliceMut::new(slot)]).collect();
            let messages = recvmmsg(socket.as_raw_fd(), &mut headers, &mut parts, MsgFlags::empty(), None)?;
            let before = datagrams.len();
            datagrams.extend(messages.filter_map(|message| message.iovs().next().map(Bytes::copy_from_slice)));
            // A short batch has emptied the socket.
            if datagrams.len() - before < RECEIVE_BATCH_MAX { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        };
        if socket.try_io(Interest::READABLE, read).is_err() {
            return;
        }
    }
}

impl Driver for Udp {
    async fn readable(&mut self) {
        tokio::select! { biased; _ = self.unicast.readable() => {}, _ = self.multicast.readable() => {} }
    }

    /// Unicast is read first but handled last, so that no call overtakes the spray that was sent before it.
    async fn receive(&mut self, datagrams: &mut Vec<Bytes>) {
        let mut unicast = Vec::new();
        drain(&self.unicast, &mut self.slots, &mut unicast);
        let before = datagrams.len();
        drain(&self.multicast, &mut self.slots, datagrams);
        if datagrams.len() > before {
            self.heard_group_at = Instant::now();
        } else if self.heard_group_at.elapsed() > REJOIN_AFTER {
            self.rejoin();
        }
        datagrams.append(&mut unicast);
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
