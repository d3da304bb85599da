//! TLS for the API of real boxes. A grid has its own certificate authority, and clients trust nothing else.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use axum::serve::Listener;
use parking_lot::Mutex;
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, KeyPair,
    KeyUsagePurpose, NameConstraints,
};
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
/// Clients follow chains only so far.
const EARLIER_KEYS_MAX: usize = 5;
/// Basic constraints in DER, as 0.4.0 wrote them: an authority, with a path length of 0.
const NO_LINKS: &[u8] = b"\x55\x1d\x13\x01\x01\xff\x04\x08\x30\x06\x01\x01\xff\x02\x01\x00";
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(5);
const HANDSHAKES_AT_ONCE_MAX: usize = 1_024;

/// The grid's own certificate authority. Its key never leaves the operator.
#[derive(Clone, Serialize, Deserialize)]
pub struct Issuer {
    certificate: String,
    key: String,
    /// Of the authorities that it has succeeded, newest first. Each vouches for the next, for clients that still trust it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_keys: Vec<String>,
    /// The addresses of all boxes that have been drained, if the first authority allows no link below it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    drained: Vec<Ipv4Addr>,
}

/// The certificate for all boxes' addresses, with those that lead to earlier authorities, and its key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    certificate: String,
    key: String,
}

impl Issuer {
    pub fn generate() -> Result<Self> {
        let key = KeyPair::generate()?;
        Ok(Self {
            certificate: Self::params().self_signed(&key)?.pem(),
            key: key.serialize_pem(),
            earlier_keys: Vec::new(),
            drained: Vec::new(),
        })
    }

    /// Its clients trust no key that the box at `leaving` has had. This one's clients trust its keys too.
    pub fn successor(&self, leaving: Ipv4Addr) -> Result<Self> {
        let mut earlier_keys = [std::slice::from_ref(&self.key), &self.earlier_keys].concat();
        if earlier_keys.len() > EARLIER_KEYS_MAX {
            // The oldest stays, for the clients that nobody has touched.
            earlier_keys.remove(EARLIER_KEYS_MAX - 1);
        }
        let own = CertificateDer::from_pem_slice(self.certificate.as_bytes())?;
        let mut drained = self.drained.clone();
        if !drained.is_empty() || own.windows(NO_LINKS.len()).any(|it| it == NO_LINKS) {
            drained.push(leaving);
        }
        Ok(Self { earlier_keys, drained, ..Self::generate()? })
    }

    pub fn is_successor(&self) -> bool {
        !self.earlier_keys.is_empty()
    }

    /// A drained box's address that is in use again, so that clients of a first authority without links need a later one.
    pub fn address_in_the_way(&self, config: &Config) -> Option<Ipv4Addr> {
        addresses(config).find(|it| self.drained.contains(it))
    }

    /// It does not expire: a date that passed unnoticed would stop the forecasts, and a box's clock may be years off.
    ///
    /// A first authority that allows no link signs for the boxes itself. This one then vouches for it, except where it names
    /// a drained box's address, as every certificate does whose key such a box has had.
    pub fn issue(&self, config: &Config) -> Result<Identity> {
        let mut params = CertificateParams::new(Vec::from_iter(addresses(config).map(|it| it.to_string())))?;
        params.distinguished_name.push(DnType::CommonName, "xorcast box");
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        // Each is signed by the next.
        let mut line = Vec::from_iter([&self.key].into_iter().chain(&self.earlier_keys));
        let mut excluded = Vec::new();
        if !self.drained.is_empty() && self.address_in_the_way(config).is_none() {
            line.rotate_right(1);
            excluded.extend(
                self.drained.iter().map(|it| GeneralSubtree::IpAddress(CidrSubnet::from_v4_prefix(it.octets(), 32))),
            );
        }
        let key = KeyPair::generate()?;
        let mut certificate = params.signed_by(&key, &Self::signer(line[0])?)?.pem();
        for pair in line.windows(2) {
            let (mut link, excluded_subtrees) = (Self::params(), std::mem::take(&mut excluded));
            link.name_constraints = Some(NameConstraints { permitted_subtrees: Vec::new(), excluded_subtrees });
            (link.use_authority_key_identifier_extension, link.serial_number) =
                (true, Some(rand::random::<u64>().into()));
            certificate += &link.signed_by(&KeyPair::from_pem(pair[0])?, &Self::signer(pair[1])?)?.pem();
        }
        Ok(Identity { certificate, key: key.serialize_pem() })
    }

    fn signer(key: &str) -> Result<rcgen::Issuer<'static, KeyPair>> {
        Ok(rcgen::Issuer::new(Self::params(), KeyPair::from_pem(key)?))
    }

    pub fn write_certificate(&self, dir: &Path) -> Result<()> {
        WholeFile::create(&dir.join(CERTIFICATE_FILE))?.finish_with(self.certificate.as_bytes())
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "xorcast grid");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params
    }
}

fn addresses(config: &Config) -> impl Iterator<Item = Ipv4Addr> {
    config.network.boxes.iter().filter_map(|it| Some(*it.address?.ip()))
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
        let chain = CertificateDer::pem_slice_iter(self.certificate.as_bytes()).collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())?;
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but the link and the client use it already"
        )]
        let builder =
            ServerConfig::builder_with_provider(tokio_rustls::rustls::crypto::ring::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions()?.with_no_client_auth();
        Ok(Arc::new(builder.with_single_cert(chain, key)?).into())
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

#[test]
fn the_first_authority_and_the_latest_four_vouch_for_a_successor() {
    let issuers = std::iter::successors(Issuer::generate().ok(), |it| it.successor(Ipv4Addr::LOCALHOST).ok());
    let issuers = Vec::from_iter(issuers.take(9));
    assert_eq!(issuers[8].earlier_keys, [7, 6, 5, 4, 0].map(|index| issuers[index].key.clone()));
}
