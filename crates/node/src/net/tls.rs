//! TLS 1.3 with raw ed25519 keys (RFC 7250) in place of certificates.
//!
//! A provider proves the key that the roster pins. A relay is anonymous and untrusted, so it proves a key made
//! at start, and its connection is only encrypted. Callers never authenticate. A provider's key also signs
//! statements; the two uses cannot be confused, because TLS signs only texts that begin with 64 spaces.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureAlgorithm,
    SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client};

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

pub fn acceptor(key: SigningKey) -> TlsAcceptor {
    let public = CertificateDer::from([&KEY_PREFIX[..], key.verifying_key().as_bytes()].concat());
    let key = CertifiedKey::new(vec![public], Arc::new(Identity(Arc::new(key))));
    let mut config = ServerConfig::builder_with_provider(algorithms())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the suites are those of TLS 1.3")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::new(key))));
    // A laptop returns hours later, so tickets would cost bytes and memory for nothing.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    TlsAcceptor::from(Arc::new(config))
}

/// Shakes hands as the caller. With `pin`, only the holder of that key is accepted.
pub async fn connect(
    stream: Stream,
    ip: IpAddr,
    pin: Option<[u8; 32]>,
) -> io::Result<client::TlsStream<Stream>> {
    let mut config = ClientConfig::builder_with_provider(algorithms())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the suites are those of TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Pin(pin)))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    TlsConnector::from(Arc::new(config)).connect(ServerName::from(ip), stream).await
}

#[derive(Clone, Debug)]
struct Identity(Arc<SigningKey>);

impl rustls::sign::SigningKey for Identity {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl rustls::sign::Signer for Identity {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[derive(Debug)]
struct Pin(Option<[u8; 32]>);

impl ServerCertVerifier for Pin {
    fn verify_server_cert(
        &self,
        offered: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.0 {
            Some(pin) if offered.strip_prefix(&KEY_PREFIX) != Some(&pin) => {
                Err(Error::General("its key is not the one in the roster".into()))
            }
            _ => Ok(ServerCertVerified::assertion()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        // Anyone can make a key, so proof of an unpinned one would show nothing.
        if let Some(pin) = &self.0 {
            VerifyingKey::from_bytes(pin)
                .and_then(|key| {
                    key.verify_strict(message, &Signature::from_slice(signed.signature())?)
                })
                .map_err(|_| CertificateError::BadSignature)?;
        }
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
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    async fn shake(server: TlsAcceptor, pin: Option<[u8; 32]>) -> io::Result<()> {
        let (near, far) = tokio::io::duplex(4096);
        let (client, _server) = tokio::join!(
            connect(Box::new(near), Ipv4Addr::LOCALHOST.into(), pin),
            server.accept(far)
        );
        client.map(drop)
    }

    fn key(seed: u8) -> SigningKey {
        SigningKey::from_bytes(&[seed; 32])
    }

    #[tokio::test]
    async fn only_the_pinned_key_is_accepted() {
        let pin = key(1).verifying_key().to_bytes();
        shake(acceptor(key(1)), Some(pin)).await.unwrap();
        shake(acceptor(key(2)), None).await.unwrap();
        let error = shake(acceptor(key(2)), Some(pin)).await.unwrap_err();
        assert!(error.to_string().contains("not the one in the roster"), "{error}");
    }

    #[tokio::test]
    async fn showing_the_pinned_key_without_holding_it_fails() {
        let pin = key(1).verifying_key().to_bytes();
        let shown = CertificateDer::from([&KEY_PREFIX[..], &pin].concat());
        let forged = CertifiedKey::new(vec![shown], Arc::new(Identity(Arc::new(key(2)))));
        let mut config = ServerConfig::clone(acceptor(key(2)).config());
        config.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::new(forged)));
        let error = shake(TlsAcceptor::from(Arc::new(config)), Some(pin)).await.unwrap_err();
        assert!(error.to_string().contains("BadSignature"), "{error}");
    }
}
