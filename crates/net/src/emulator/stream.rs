//! The local stream between a box and its emulator.

use std::cell::RefCell;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;

use bytes::BytesMut;
use socket2::SockRef;

use crate::watched::Watched;

const READ_BYTES: usize = 64 << 10;
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// What a stream carries. A box begins each with its number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// All that 0.8.0 has.
    Frames,
    /// Those for the box come with their times of arrival.
    TimedFrames,
    /// A byte whenever some of those may not wait. A box that dozes listens only to this.
    Bell,
}

impl Purpose {
    /// An abstract Unix socket, which needs no folder and vanishes with its process.
    pub fn socket_path(self, emulator: SocketAddr) -> String {
        format!("\0xorcast-emulator-{}-{emulator}", self as u8 + 1)
    }
}

pub struct Stream(pub Watched<UnixStream>);

impl Stream {
    pub fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        Watched::new(stream.into_std()?).map(Self)
    }

    pub async fn readable(&self) {
        self.0.readable().await;
    }

    /// Appends some of what has arrived. Returns whether there may be more, and an error once the stream has ended.
    pub fn read(&self, received: &mut BytesMut) -> io::Result<bool> {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]));
        let outcome = self.0.try_read(|mut stream| {
            let len = BUFFER.with_borrow_mut(|buffer| {
                stream.read(buffer).inspect(|&len| received.extend_from_slice(&buffer[..len]))
            })?;
            match len {
                0 => Err(io::ErrorKind::UnexpectedEof.into()),
                READ_BYTES => Ok(()),
                // A short read has emptied the socket.
                _ => Err(io::ErrorKind::WouldBlock.into()),
            }
        });
        match outcome {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Returns how many bytes there was room for.
    pub fn write(&self, bytes: &[u8]) -> io::Result<usize> {
        match self.0.socket().write(bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            outcome => outcome,
        }
    }
}
