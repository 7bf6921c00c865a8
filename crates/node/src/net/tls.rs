//! TLS 1.3 with raw ed25519 keys (RFC 7250) in place of certificates.
//!
//! A provider proves the key that the roster pins. A lite node makes a key at each start, and proves it
//! to every callee but a provider and to every caller. A provider's key also signs statements; the two
//! uses cannot be confused, because TLS signs only texts that begin with 64 spaces.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use kestrel_protocol::{Link, NodeKey, Transport};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{
    Acceptor, AlwaysResolvesServerRawPublicKeys, NoClientAuth, NoServerSessionStorage,
};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureAlgorithm, SignatureScheme,
};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use super::{Channel, Secured};
use crate::hooks::Stream;

/// What precedes an ed25519 key in its DER SubjectPublicKeyInfo (RFC 8410).
const KEY_PREFIX: [u8; 12] =
    [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

// The `ring` provider is deprecated for its lack of post-quantum key exchange. That would add 2 KB to each
// handshake in order to hide data that is public.
#[allow(deprecated)]
fn algorithms() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    Arc::new(CryptoProvider {
        cipher_suites: vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
}

/// This node's key.
#[derive(Clone)]
pub struct Identity {
    /// It lasts as long as the key, and tells nothing about it.
    pub reset_secret: [u8; 32],
    shown: Arc<CertifiedKey>,
    /// The library fails a handshake unless both ends or neither expect a raw key from the caller.
    asking: Arc<ServerConfig>,
    not_asking: Arc<ServerConfig>,
}

/// The keys of one dial.
#[derive(Clone, Default)]
pub struct Keys {
    /// Only the holder of this one is accepted.
    pub pin: Option<[u8; 32]>,
    /// Without it, the caller is anonymous.
    pub own: Option<Identity>,
}

impl Identity {
    pub fn new(key: SigningKey) -> Self {
        let reset_secret = blake3::derive_key("kestrel quic reset 1", key.as_bytes());
        let public = [&KEY_PREFIX[..], key.verifying_key().as_bytes()].concat();
        let shown = CertifiedKey::new(vec![public.into()], Arc::new(KeySigner(Arc::new(key))));
        Self::showing(shown, reset_secret)
    }

    /// One that shows any bytes as its key, and signs in any way.
    pub fn showing(shown: CertifiedKey, reset_secret: [u8; 32]) -> Self {
        let shown = Arc::new(shown);
        Self {
            reset_secret,
            asking: callee(&shown, Arc::new(Verifier { pin: None })),
            not_asking: callee(&shown, Arc::new(NoClientAuth)),
            shown,
        }
    }

    pub fn asking_for_keys(&self) -> Arc<ServerConfig> {
        self.asking.clone()
    }

    /// Shakes hands as the callee, over TCP.
    pub async fn accept(&self, stream: Stream, from: SocketAddr) -> io::Result<Secured> {
        let begun = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let offers_key = begun.client_hello().client_cert_types().is_some();
        let config = if offers_key { &self.asking } else { &self.not_asking };
        Ok(secured(begun.into_stream(config.clone()).await?.into(), from))
    }
}

fn callee(shown: &Arc<CertifiedKey>, callers: Arc<dyn ClientCertVerifier>) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(algorithms())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the suites are those of TLS 1.3")
        .with_client_cert_verifier(callers)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown.clone())));
    // A laptop returns hours later, so tickets would cost bytes and memory for nothing.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Arc::new(config)
}

/// Shakes hands as the caller, over TCP.
pub async fn connect(stream: Stream, address: SocketAddr, keys: &Keys) -> io::Result<Secured> {
    connect_with(stream, address, tcp_caller(keys).into()).await
}

pub async fn connect_with(
    stream: Stream,
    address: SocketAddr,
    config: Arc<ClientConfig>,
) -> io::Result<Secured> {
    let connector = TlsConnector::from(config);
    Ok(secured(connector.connect(ServerName::from(address.ip()), stream).await?.into(), address))
}

/// An anonymous caller offers no key, so that a provider of an older version can still tell it which
/// version it speaks.
pub fn tcp_caller(keys: &Keys) -> ClientConfig {
    caller(keys, keys.own.is_some())
}

/// A QUIC callee always asks for a key, so an anonymous caller offers one and then shows none.
pub fn quic_caller(keys: &Keys) -> ClientConfig {
    caller(keys, true)
}

fn caller(keys: &Keys, offers_key: bool) -> ClientConfig {
    let shown = keys.own.as_ref().map(|own| own.shown.clone());
    let mut config = ClientConfig::builder_with_provider(algorithms())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the suites are those of TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { pin: keys.pin }))
        .with_client_cert_resolver(Arc::new(CallersKey { offers_key, shown }));
    config.resumption = Resumption::disabled();
    config
}

impl Channel for TlsStream<Stream> {}

fn secured(stream: TlsStream<Stream>, address: SocketAddr) -> Secured {
    let key = proven_key(stream.get_ref().1.peer_certificates());
    Secured { channel: Box::new(stream), link: Link { transport: Transport::Tcp, address, key } }
}

/// The key among what the other end showed in a handshake that is complete.
pub fn proven_key(shown: Option<&[CertificateDer]>) -> Option<NodeKey> {
    parse_key(shown?.first()?).ok().map(NodeKey)
}

fn parse_key(shown: &CertificateDer) -> Result<[u8; 32], Error> {
    let key = shown.strip_prefix(&KEY_PREFIX).and_then(|key| key.try_into().ok());
    Ok(key.ok_or(CertificateError::BadEncoding)?)
}

#[derive(Debug)]
struct CallersKey {
    offers_key: bool,
    shown: Option<Arc<CertifiedKey>>,
}

impl ResolvesClientCert for CallersKey {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.shown.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        self.offers_key
    }

    fn has_certs(&self) -> bool {
        self.shown.is_some()
    }
}

#[derive(Clone, Debug)]
struct KeySigner(Arc<SigningKey>);

impl rustls::sign::SigningKey for KeySigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl rustls::sign::Signer for KeySigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Requires the other end to hold the key that it shows.
#[derive(Debug)]
struct Verifier {
    pin: Option<[u8; 32]>,
}

/// The methods that the library's two traits for verifiers have in common.
macro_rules! verify_raw_ed25519_keys {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            VerifyingKey::from_bytes(&parse_key(shown)?)
                .and_then(|key| {
                    key.verify_strict(message, &Signature::from_slice(signed.signature())?)
                })
                .map_err(|_| CertificateError::BadSignature)?;
            Ok(HandshakeSignatureValid::assertion())
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not spoken".into()))
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.pin {
            Some(pin) if parse_key(shown) != Ok(pin) => {
                Err(Error::General("its key is not the one in the roster".into()))
            }
            _ => Ok(ServerCertVerified::assertion()),
        }
    }

    verify_raw_ed25519_keys!();
}

impl ClientCertVerifier for Verifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    verify_raw_ed25519_keys!();
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub const ADDRESS: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    pub fn identity(seed: u8) -> Identity {
        Identity::new(SigningKey::from_bytes(&[seed; 32]))
    }

    pub fn key(seed: u8) -> NodeKey {
        NodeKey(SigningKey::from_bytes(&[seed; 32]).verifying_key().to_bytes())
    }

    /// It shows the first key, and signs with the second.
    fn impostor(of: u8, seed: u8) -> Identity {
        let (cert, signer) = (identity(of).shown.cert.clone(), identity(seed).shown.key.clone());
        Identity::showing(CertifiedKey::new(cert, signer), [seed; 32])
    }

    /// Requires of a transport's handshake what every one must do. `shake` gives the keys that the
    /// caller and the callee learn, or the first error.
    pub async fn check_keys(
        shake: impl AsyncFn(Keys, Identity) -> io::Result<[Option<NodeKey>; 2]>,
    ) {
        let keys = |pin: Option<u8>, own| Keys { pin: pin.map(|seed| key(seed).0), own };
        for (keys, callee, wanted) in [
            (keys(Some(1), None), identity(1), Ok([Some(key(1)), None])),
            (keys(None, Some(identity(2))), identity(1), Ok([Some(key(1)), Some(key(2))])),
            (keys(Some(1), None), identity(2), Err("not the one in the roster")),
            (keys(Some(1), None), impostor(1, 2), Err("BadSignature")),
            (keys(None, None), impostor(1, 2), Err("BadSignature")),
            (keys(None, Some(impostor(2, 3))), identity(1), Err("BadSignature")),
        ] {
            match (shake(keys, callee).await, wanted) {
                (Err(error), Err(cause)) => assert!(error.to_string().contains(cause), "{error}"),
                (learnt, wanted) => assert_eq!(learnt.unwrap(), wanted.unwrap()),
            }
        }
    }

    #[tokio::test]
    async fn each_end_learns_only_a_key_that_the_other_holds() {
        check_keys(async |keys, callee| {
            let (near, far) = tokio::io::duplex(4096);
            let (near, far) = tokio::join!(
                connect(Box::new(near), ADDRESS, &keys),
                callee.accept(Box::new(far), ADDRESS)
            );
            Ok([near?.link.key, far?.link.key])
        })
        .await;
    }
}
