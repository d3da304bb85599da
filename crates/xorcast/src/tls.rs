//! TLS for the API of real boxes. A grid has one self-signed certificate, and clients trust nothing else.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use axum::serve::Listener;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::server::TlsStream;

use crate::exit::bad_file;
use crate::files::WholeFile;

const CERTIFICATE_FILE: &str = "api.crt";
const KEY_FILE: &str = "api.key";
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(5);
const HANDSHAKES_AT_ONCE_MAX: usize = 256;

pub fn create_certificate(dir: &Path, addresses: Vec<String>) -> Result<()> {
    let made = rcgen::generate_simple_self_signed(addresses)?;
    WholeFile::create_secret(&dir.join(KEY_FILE))?.finish_with(made.signing_key.serialize_pem().as_bytes())?;
    WholeFile::create(&dir.join(CERTIFICATE_FILE))?.finish_with(made.cert.pem().as_bytes())
}

pub fn trusted_certificate(dir: &Path) -> Result<reqwest::Certificate> {
    let path = dir.join(CERTIFICATE_FILE);
    reqwest::Certificate::from_pem(&fs::read(&path).map_err(bad_file(&path))?).map_err(bad_file(&path))
}

/// Shakes hands with several clients at once, so that a silent one holds up no other.
pub struct TlsListener {
    tcp: TcpListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl TlsListener {
    pub fn new(tcp: TcpListener, dir: &Path) -> Result<Self> {
        let (certificate_path, key_path) = (dir.join(CERTIFICATE_FILE), dir.join(KEY_FILE));
        let chain = CertificateDer::pem_file_iter(&certificate_path).and_then(Iterator::collect);
        let key = PrivateKeyDer::from_pem_file(&key_path).map_err(bad_file(&key_path))?;
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but the link and the client use it already"
        )]
        let builder = ServerConfig::builder().with_no_client_auth();
        let config = builder.with_single_cert(chain.map_err(bad_file(&certificate_path))?, key);
        Ok(Self { tcp, acceptor: Arc::new(config.map_err(bad_file(&key_path))?).into(), handshakes: JoinSet::new() })
    }
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                (stream, peer) = Listener::accept(&mut self.tcp), if self.handshakes.len() < HANDSHAKES_AT_ONCE_MAX => {
                    _ = stream.set_nodelay(true);
                    let handshake = timeout(HANDSHAKE_WAIT_MAX, self.acceptor.accept(stream));
                    self.handshakes.spawn(async move { Some((handshake.await.ok()?.ok()?, peer)) });
                }
                Some(handshake) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = handshake {
                        return connection;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }
}
