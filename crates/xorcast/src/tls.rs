//! TLS for the API of real boxes. A grid has its own certificate authority, and clients trust nothing else.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use axum::serve::Listener;
use parking_lot::Mutex;
use rcgen::{BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair, KeyUsagePurpose};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::server::TlsStream;
use xorcast_node::http::{Lobby, tune};

use crate::config::Config;
use crate::exit::bad_file;
use crate::files::WholeFile;

const CERTIFICATE_FILE: &str = "api.crt";
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(5);
const HANDSHAKES_AT_ONCE_MAX: usize = 1_024;

/// The grid's own certificate authority. Its key never leaves the operator.
#[derive(Clone, Serialize, Deserialize)]
pub struct Issuer {
    certificate: String,
    key: String,
}

/// The certificate for all boxes' addresses, and its key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    certificate: String,
    key: String,
}

impl Issuer {
    pub fn generate() -> Result<Self> {
        let key = KeyPair::generate()?;
        Ok(Self { certificate: Self::params().self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    /// It does not expire: a date that passed unnoticed would stop the forecasts, and a box's clock may be years off.
    pub fn issue(&self, config: &Config) -> Result<Identity> {
        let addresses = config.network.boxes.iter().filter_map(|it| Some(it.address?.ip().to_string()));
        let (mut params, key) = (CertificateParams::new(Vec::from_iter(addresses))?, KeyPair::generate()?);
        params.distinguished_name.push(DnType::CommonName, "xorcast box");
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let issuer = rcgen::Issuer::new(Self::params(), KeyPair::from_pem(&self.key)?);
        Ok(Identity { certificate: params.signed_by(&key, &issuer)?.pem(), key: key.serialize_pem() })
    }

    pub fn write_certificate(&self, dir: &Path) -> Result<()> {
        WholeFile::create(&dir.join(CERTIFICATE_FILE))?.finish_with(self.certificate.as_bytes())
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "xorcast grid");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params
    }
}

/// It trusts nobody yet, and talks only to the address that it is given.
pub fn client() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .pool_idle_timeout(crate::deploy::IDLE_MAX / 2)
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .tls_built_in_root_certs(false)
}

pub fn trusted_certificate(dir: &Path) -> Result<reqwest::Certificate> {
    let path = dir.join(CERTIFICATE_FILE);
    reqwest::Certificate::from_pem(&fs::read(&path).map_err(bad_file(&path))?).map_err(bad_file(&path))
}

/// Shakes hands with several clients at once, so that a silent one holds up no other.
pub struct TlsListener {
    tcp: TcpListener,
    identity: ServedIdentity,
    lobby: Lobby,
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl TlsListener {
    pub fn new(tcp: TcpListener, identity: &Identity) -> Result<Self> {
        let identity = ServedIdentity(Arc::new(Mutex::new(identity.acceptor()?)));
        Ok(Self {
            tcp,
            identity,
            lobby: Lobby::new(HANDSHAKES_AT_ONCE_MAX, HANDSHAKE_WAIT_MAX),
            handshakes: JoinSet::new(),
        })
    }

    pub fn identity(&self) -> ServedIdentity {
        self.identity.clone()
    }
}

/// What a listener shows to new connections.
#[derive(Clone)]
pub struct ServedIdentity(Arc<Mutex<TlsAcceptor>>);

impl ServedIdentity {
    pub fn acceptor(&self) -> TlsAcceptor {
        self.0.lock().clone()
    }

    pub fn replace(&self, identity: &Identity) -> Result<()> {
        *self.0.lock() = identity.acceptor()?;
        Ok(())
    }
}

impl Identity {
    fn acceptor(&self) -> Result<TlsAcceptor> {
        let certificate = CertificateDer::from_pem_slice(self.certificate.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())?;
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but the link and the client use it already"
        )]
        let builder = ServerConfig::builder().with_no_client_auth();
        Ok(Arc::new(builder.with_single_cert(vec![certificate], key)?).into())
    }
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                (stream, peer) = Listener::accept(&mut self.tcp) => {
                    _ = tune(&stream);
                    let (handshake, turned_out) = (self.identity.0.lock().accept(stream), self.lobby.enter());
                    self.handshakes.spawn(async move {
                        tokio::select! {
                            stream = handshake => Some((stream.ok()?, peer)),
                            () = turned_out => None,
                        }
                    });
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
