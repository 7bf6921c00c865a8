//! The texts that vouch for a release.

use kestrel_index::Root;
use kestrel_ledger::LedgerHash;
use kestrel_network::{Attestation, Package, PublicKey, Sums, Version};

use crate::Target;
use crate::files::{key, network};

const FILES: [&str; 2] = ["SHA256SUMS", "SHA256SUMS.sig"];
const LEDGER: LedgerHash = LedgerHash([5; 32]);

/// Providers' signatures of a release, as they are pasted or as a peer sends them.
pub const ATTESTATIONS: Target = Target {
    name: "attestations",
    run: |data| {
        let mut network = network();
        let pin = network.release.expect("it pins a release").hash;
        for found in Attestation::find_all(data, &network.id()).into_iter().flatten() {
            let is_by_provider = found.key() == PublicKey::from(&key());
            assert!(!is_by_provider || (found.pin(), found.ledger_hash()) == (pin, LEDGER));
        }
        network.add_signatures_from(data);
        assert!(network.release_ledger_hash().is_none_or(|hash| hash == LEDGER));
        assert!(network.index_pin().is_none_or(|pin| pin.root == index_root()));
    },
    seeds: || {
        let mut signed = network();
        signed.sign_release(LEDGER, &key());
        let text = signed.signatures_as_text();
        assert_eq!(Attestation::find_all(text.as_bytes(), &signed.id()).len(), 1);
        let (id, release) = (signed.id(), signed.release.expect("it pins a release"));
        let plain = Attestation::new(&id, release.block, release.hash, LEDGER, &key());
        let with_index = plain.with_index(&id, index_root(), &key()).to_string();
        vec![format!("> Mine:\r\n> {text}").into(), text.into(), with_index.into()]
    },
};

fn index_root() -> Root {
    Root { first: 0, block: network().release.expect("it pins a release").block, hash: [8; 32] }
}

fn sums() -> Sums {
    let packages = vec![Package { name: "kestrel.tar.gz".into(), sha256: [6; 32] }];
    Sums { network: network().id(), version: Version::new(9, 0, 0), serial: 1, packages }
}

/// A downloaded list of hashes, a byte 0xff, and its signature.
pub const SUMS: Target = Target {
    name: "sums",
    run: |data| {
        let folder = tempfile::tempdir().unwrap();
        for (name, bytes) in FILES.iter().zip(data.splitn(2, |byte| *byte == 0xff)) {
            std::fs::write(folder.path().join(name), bytes).unwrap();
        }
        if let Ok(read) = Sums::read(folder.path(), &(&key()).into(), &network().id()) {
            assert_eq!(read, sums());
        }
    },
    seeds: || {
        let folder = tempfile::tempdir().unwrap();
        sums().write(folder.path(), &key()).unwrap();
        vec![FILES.map(|name| std::fs::read(folder.path().join(name)).unwrap()).join(&0xff)]
    },
};
