//! The signed list of a release's packages. `sha256sum` reads the list and `ssh-keygen` its signature,
//! so a first download can be checked without running it.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use ed25519_dalek::{Signature, Signer, SigningKey};
use hex::FromHex;
use kestrel_protocol::NetworkId;
use semver::Version;
use sha2::{Digest, Sha256};
use ssh_key::public::{Ed25519PublicKey, KeyData};
use ssh_key::{Algorithm, HashAlg, LineEnding, SshSig};

use crate::PublicKey;
use crate::file::{FileError, read_text, write_public};

const LIST_FILE: &str = "SHA256SUMS";
const SIGNATURE_FILE: &str = "SHA256SUMS.sig";
/// Keeps these signatures apart from others in OpenSSH's format.
const NAMESPACE: &str = "kestrel-release";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sums {
    pub network: NetworkId,
    pub version: Version,
    /// That of the [notice](crate::Announcement) which was signed with this list.
    pub serial: u64,
    pub packages: Vec<Package>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Package {
    pub name: String,
    pub sha256: [u8; 32],
}

#[derive(Debug, thiserror::Error)]
pub enum SumsError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{} is missing; download {LIST_FILE} and {SIGNATURE_FILE} into the package's folder", .0.display())]
    Missing(PathBuf),
    #[error(
        "this network's maintainer did not sign that {LIST_FILE}: it is forged or damaged, or {SIGNATURE_FILE} is another release's"
    )]
    Forged,
    #[error("the maintainer signed that {LIST_FILE} for another network")]
    OtherNetwork,
}

impl Sums {
    /// Replaces the list and its signature in `folder`.
    pub fn write(&self, folder: &Path, key: &SigningKey) -> Result<(), FileError> {
        let list = self.to_text();
        let signature = sign(&list, key).expect("OpenSSH's format takes any Ed25519 signature");
        write_public(&folder.join(LIST_FILE), &list, true)?;
        write_public(&folder.join(SIGNATURE_FILE), &signature, true)
    }

    /// The list in `folder`, if `maintainer` signed it for this network.
    pub fn read(
        folder: &Path,
        maintainer: &PublicKey,
        network: &NetworkId,
    ) -> Result<Self, SumsError> {
        const KIND: &str = "list of hashes";
        let list = read_download(folder, LIST_FILE, KIND)?;
        let signature = SshSig::from_pem(read_download(folder, SIGNATURE_FILE, "signature")?)
            .map_err(|_| {
                let cause = "download it again, since it is damaged or is another kind of file";
                FileError::invalid(&folder.join(SIGNATURE_FILE), "signature", cause)
            })?;
        if !is_signed(&list, &signature, maintainer) {
            return Err(SumsError::Forged);
        }
        let sums = Self::parse(&list).ok_or_else(|| {
            FileError::invalid(&folder.join(LIST_FILE), KIND, "`release sign` did not write it")
        })?;
        if sums.network == *network { Ok(sums) } else { Err(SumsError::OtherNetwork) }
    }

    fn to_text(&self) -> String {
        let Self { version, serial, network, packages } = self;
        let line = |it: &Package| format!("{}  {}\n", hex::encode(it.sha256), it.name);
        let (network, lines) = (hex::encode(network), String::from_iter(packages.iter().map(line)));
        format!("# release {version}\n# network {network}\n# serial {serial}\n{lines}")
    }

    /// Skips other comments, which a later release may add.
    fn parse(text: &str) -> Option<Self> {
        let field = |label| text.lines().find_map(|line| line.strip_prefix(label));
        let package = |line: &str| {
            let (hash, name) = line.split_once("  ")?;
            Some(Package { name: name.into(), sha256: FromHex::from_hex(hash).ok()? })
        };
        let lines = text.lines().filter(|line| !line.starts_with('#'));
        Some(Self {
            version: field("# release ")?.parse().ok()?,
            network: FromHex::from_hex(field("# network ")?).ok()?,
            serial: field("# serial ")?.parse().ok()?,
            packages: lines.map(package).collect::<Option<_>>()?,
        })
    }
}

/// Undoes what a browser or an editor does to a text file: `.txt`, another encoding, other line ends, and spaces around lines.
fn read_download(folder: &Path, name: &str, kind: &'static str) -> Result<String, SumsError> {
    let paths = [folder.join(name), folder.join(format!("{name}.txt"))];
    let path = paths.iter().find(|path| path.exists());
    let text = read_text(path.ok_or_else(|| SumsError::Missing(folder.join(name)))?, kind)?;
    Ok(text.trim().lines().flat_map(|line| [line.trim(), "\n"]).collect())
}

fn sign(list: &str, key: &SigningKey) -> ssh_key::Result<String> {
    let signature = key.sign(&SshSig::signed_data(NAMESPACE, HashAlg::Sha512, list.as_bytes())?);
    let signature = ssh_key::Signature::new(Algorithm::Ed25519, signature.to_bytes())?;
    SshSig::new(ssh_form(&key.into()), NAMESPACE, HashAlg::Sha512, signature)?
        .to_pem(LineEnding::LF)
}

/// The key and the namespace that the signature names for itself count for nothing.
fn is_signed(list: &str, signature: &SshSig, key: &PublicKey) -> bool {
    SshSig::signed_data(NAMESPACE, signature.hash_alg(), list.as_bytes()).is_ok_and(|signed| {
        Signature::from_slice(signature.signature_bytes())
            .is_ok_and(|signature| key.0.verify_strict(&signed, &signature).is_ok())
    })
}

fn ssh_form(key: &PublicKey) -> KeyData {
    KeyData::Ed25519(Ed25519PublicKey(key.0.to_bytes()))
}

/// The maintainer's key, as a line of the file that `ssh-keygen -Y verify` takes.
pub fn allowed_signer(maintainer: &PublicKey) -> String {
    let key = ssh_key::PublicKey::from(ssh_form(maintainer)).to_openssh();
    format!("maintainer {}", key.expect("OpenSSH's format takes any Ed25519 key"))
}

pub fn hash_file(path: &Path) -> Result<[u8; 32], FileError> {
    let mut hasher = Sha256::new();
    File::open(path)
        .and_then(|mut file| io::copy(&mut file, &mut hasher))
        .map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
    Ok(hasher.finalize().into())
}
