//! The certificate that the TLS address shows: the owner's, or one that the node has signed itself.

use std::path::Path;

use bitcoin::hashes::{Hash, sha256};
use kestrel_store::{Folder, replace_file};
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use rustls::client::verify_server_name;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::{Error, ServerConfig};

const CERTIFICATE_FILE: &str = "self-signed.crt";
const KEY_FILE: &str = "self-signed.key";

/// With the certificate's SHA-256 fingerprint.
type Loaded = Result<(ServerConfig, String), String>;

/// It is kept for as long as it names every host, since each new one makes every browser warn again.
pub fn own(folder: &Folder, hosts: &[ServerName]) -> Loaded {
    let [chain, key] = [CERTIFICATE_FILE, KEY_FILE].map(|name| folder.path().join(name));
    read(&chain, &key, hosts).or_else(|cause| {
        if key.exists() {
            tracing::warn!("{cause}; the node makes a new certificate, with another fingerprint");
        }
        let files = sign(hosts).map_err(|cause| format!("cannot make a certificate: {cause}"))?;
        for (name, text) in files {
            replace_file(folder, name, text.as_bytes())
                .map_err(|cause| format!("cannot save {name} in the data folder: {cause}"))?;
        }
        read(&chain, &key, hosts)
    })
}

/// The key is P-256, since no browser takes ed25519.
fn sign(hosts: &[ServerName]) -> Result<[(&'static str, String); 2], rcgen::Error> {
    let names = Vec::from_iter(hosts.iter().map(|host| host.to_str().into_owned()));
    let (mut contents, key) = (CertificateParams::new(&*names)?, KeyPair::generate()?);
    contents.distinguished_name.push(DnType::CommonName, "Self-signed");
    contents.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
    Ok([(KEY_FILE, key.serialize_pem()), (CERTIFICATE_FILE, contents.self_signed(&key)?.pem())])
}

pub fn read(chain_file: &Path, key_file: &Path, hosts: &[ServerName]) -> Loaded {
    let (chain_name, key_name) = (chain_file.display(), key_file.display());
    let chain: Vec<_> = pem_in(chain_file)
        .and_then(|text| CertificateDer::pem_slice_iter(&text).collect())
        .map_err(|cause| unreadable(chain_file, "certificate", cause))?;
    let first = chain.first();
    let first =
        first.ok_or_else(|| unreadable(chain_file, "certificate", pem::Error::NoItemsFound))?;
    let parsed = ParsedCertificate::try_from(first)
        .map_err(|cause| format!("cannot use the certificate in {chain_name}: {cause}"))?;
    if let Some(host) = hosts.iter().find(|host| verify_server_name(&parsed, host).is_err()) {
        return Err(format!("the certificate in {chain_name} is not for {}", host.to_str()));
    }
    let bytes = sha256::Hash::hash(first).to_byte_array();
    let fingerprint = bytes.map(|byte| format!("{byte:02X}")).join(" ");
    let key = pem_in(key_file)
        .and_then(|text| PrivateKeyDer::from_pem_slice(&text))
        .map_err(|cause| unreadable(key_file, "unencrypted private key", cause))?;
    // The node has no other provider; see `net::tls`.
    #[allow(deprecated)]
    let algorithms = rustls::crypto::ring::default_provider();
    let config = ServerConfig::builder_with_provider(algorithms.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key));
    match config {
        Ok(config) => Ok((config, fingerprint)),
        Err(Error::InconsistentKeys(_)) => {
            Err(format!("{key_name} is not the key of the certificate in {chain_name}"))
        }
        Err(cause) => Err(format!("cannot use the key in {key_name}: {cause}")),
    }
}

/// Bytes that are no text may stand outside the sections.
fn pem_in(file: &Path) -> Result<Vec<u8>, pem::Error> {
    let bytes = std::fs::read(file).map_err(pem::Error::Io)?;
    Ok(kestrel_os::text::decode_lossy(&bytes).as_bytes().into())
}

fn unreadable(file: &Path, what: &str, cause: pem::Error) -> String {
    match cause {
        pem::Error::Io(cause) => format!("cannot read {}: {cause}", file.display()),
        _ => format!("{} holds no {what} in PEM form", file.display()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_read_as_windows_tools_save_them() {
        let (folder, hosts) = (tempfile::tempdir().unwrap(), ["localhost".try_into().unwrap()]);
        let utf16 = |text: String| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        for encode in [String::into_bytes, utf16] {
            let [key, chain] = sign(&hosts).unwrap().map(|(name, text)| {
                let path = folder.path().join(name);
                std::fs::write(&path, encode(format!("\u{feff}{text}"))).unwrap();
                path
            });
            read(&chain, &key, &hosts).unwrap();
        }
    }
}
