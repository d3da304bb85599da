//! The local stream between a box and its emulator.

use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;

use bytes::BytesMut;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const READ_BYTES: usize = 32 << 10;
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// An abstract Unix socket, which needs no folder and vanishes with its process.
pub fn socket_path(emulator: SocketAddr) -> String {
    format!("\0xorcast-emulator-1-{emulator}")
}

/// It waits only for reading. Tokio's own stream would also wake the writer each time that the other side reads.
pub struct Stream(AsyncFd<UnixStream>);

impl Stream {
    #[expect(deprecated, reason = "its successor is unsafe, and we own the descriptor and never replace it")]
    pub fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        SockRef::from(&stream).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        AsyncFd::with_interest(stream.into_std()?, Interest::READABLE).map(Self)
    }

    pub async fn readable(&self) {
        _ = self.0.readable().await;
    }

    /// Appends some of what has arrived. Returns whether there may be more, and an error once the stream has ended.
    pub fn read(&self, received: &mut BytesMut) -> io::Result<bool> {
        let mut buffer = [MaybeUninit::uninit(); READ_BYTES];
        let outcome = self.0.try_io(Interest::READABLE, |stream| {
            let (read, _) = rustix::io::read(stream, &mut buffer)?;
            received.extend_from_slice(read);
            match read.len() {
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
        match self.0.get_ref().write(bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            outcome => outcome,
        }
    }
}
