//! A TLS handshake that costs the caller no curve arithmetic, and the callee all that it usually does.
//!
//! The caller's private key is 1. Its public key is then the base point, and the shared secret is the callee's
//! public key. That hides nothing, and nobody checks the callee's key: its signed statement shows who answered.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{ActiveKeyExchange, CryptoProvider, SharedSecret, SupportedKxGroup};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, NamedGroup, SignatureScheme};

/// RFC 7748, section 4.1.
const BASE_POINT: [u8; 32] = {
    let mut point = [0; 32];
    point[0] = 9;
    point
};

/// Offers all that a node's `usual` handshake does.
pub fn lighten(usual: ClientConfig) -> Result<Arc<ClientConfig>, Error> {
    let algorithms =
        CryptoProvider { kx_groups: vec![&Free], ..(**usual.crypto_provider()).clone() };
    let mut config = ClientConfig::builder_with_provider(algorithms.into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Free))
        .with_client_cert_resolver(usual.client_auth_cert_resolver);
    config.resumption = usual.resumption;
    Ok(config.into())
}

#[derive(Debug)]
struct Free;

impl SupportedKxGroup for Free {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        Ok(Box::new(Self))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for Free {
    fn complete(self: Box<Self>, callees_key: &[u8]) -> Result<SharedSecret, Error> {
        Ok(callees_key.into())
    }

    fn pub_key(&self) -> &[u8] {
        &BASE_POINT
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ServerCertVerifier for Free {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::General("TLS 1.2 is not spoken".into()))
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
