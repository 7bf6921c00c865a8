//! Text that people are sent: network files, signed notices, addresses, amounts and words.

use std::fmt::{Debug, Display};
use std::path::Path;
use std::str::FromStr;

use kestrel_ledger::{Address, LedgerHash, Tokens};
use kestrel_network::{
    Announcement, Delegation, Endpoint, Keys, Network, Provider, PublicKey, Roster, RosterFile,
    Signed, SignedDelegation, SigningKey, Version, Whereabouts, read_key,
};
use kestrel_store::Pin;
use kestrel_wallet::api::Units;
use kestrel_wallet::{Asset, Desk, Origin, Seed, Signer, Vault, Wallet, backup};

use crate::Target;
use crate::fixture::{FIXTURE, MARK};
use crate::traders::TRADERS;

const PASSPHRASE: &str = "secret";
const LEAST_KDF_MIB: u32 = 8;

fn wallet_network() -> kestrel_wallet::Network {
    kestrel_wallet::Network::new([0; 32], "bc", MARK, 0).unwrap()
}

fn small_network() -> kestrel_wallet::Network {
    let mut network = wallet_network();
    (network.ring_keys, network.far_keys) = (2, 0);
    network
}

fn desks_descriptors() -> String {
    let (network, signer) = (small_network(), Signer::new(&Seed::from_entropy([7; 16]), 0));
    let mut wallet = Wallet::watch(network, &signer.descriptors(&network).join("\n")).unwrap();
    let mut desk = Desk(&mut wallet);
    desk.open(desk.lacking(2).unwrap().derive(|indexes, key| indexes.map(key).collect())).unwrap();
    wallet.info().descriptors.join("\n")
}

fn sealed_backup() -> String {
    let (seed, network) = (Seed::from_entropy([7; 16]), small_network());
    let vault = Vault::seal(&seed, PASSPHRASE, LEAST_KDF_MIB, [0; 24]).unwrap();
    let signer = Signer::new(&seed, network.coin_type);
    let mut text = String::new();
    Wallet::create(network, vault, signer, Origin::New { height: 0 })
        .save(|write| backup::export(vec![write], [0; 32]).map(|pieces| text.extend(pieces)))
        .unwrap();
    text
}

pub fn key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

pub fn network() -> Network {
    let addresses =
        ["one.example:7411", "[2001:db8::1]:7411"].map(|text| text.parse().unwrap()).into();
    let provider = Provider { name: "one".into(), key: (&key()).into(), addresses };
    Network {
        name: "fuzz".into(),
        mark: MARK,
        coin_prefix: "bcrt".into(),
        private_addresses: false,
        maintainer: Some((&key()).into()),
        keys: None,
        revoked: Vec::new(),
        signatures: Vec::new(),
        release: Some(kestrel_network::Release {
            hash: [3; 32],
            bytes: 1_000,
            block: FIXTURE.main[2].chain.id(),
        }),
        roster: Roster::new(1, vec![provider]),
        chain: FIXTURE.params.clone(),
        genesis: kestrel_ledger::Genesis {
            allocations: FIXTURE.genesis.allocations[..2].to_vec(),
            ..FIXTURE.genesis
        },
        checkpoint: FIXTURE.main[0].chain.checkpoint(),
    }
}

fn as_file<T>(bytes: &[u8], read: impl FnOnce(&Path) -> T) -> T {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    read(file.path())
}

fn root(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[10 + seed; 32])
}

pub fn with_roots() -> Network {
    let delegation = Delegation::new(&network().roster, (&key()).into(), (&key()).into());
    let keys = Keys { roots: [0, 1, 2].map(|seed| (&root(seed)).into()), delegation };
    Network { maintainer: None, keys: Some(keys), ..network() }
}

/// For roster 2.
pub fn delegation() -> SignedDelegation {
    let roster = Roster { number: 2, ..network().roster };
    let mut signed =
        SignedDelegation::new(Delegation::new(&roster, (&key()).into(), (&key()).into()));
    (0..2).for_each(|seed| signed.approve(&root(seed), &network().id()));
    signed
}

/// The bytes as each kind of TOML file. A network that passes must be usable.
pub const NETWORK_FILE: Target = Target {
    name: "network_file",
    run: |data| {
        as_file(data, |path| {
            let _ = (read_key(path), RosterFile::read(path), Signed::<Whereabouts>::read(path));
            let Ok(network) = Network::read(path) else { return };
            let _ = (
                network.rules(&network.roster),
                network.checkpoint.next(&network.chain, FIXTURE.main[1].chain.header()),
            );
            let _ =
                kestrel_wallet::Network::new(network.id(), &network.coin_prefix, network.mark, 0);
            assert_eq!(as_file(network.to_toml().as_bytes(), Network::read).ok(), Some(network));
        })
    },
    seeds: || {
        let signed = Signed::new(network().roster, &network().id(), &key()).unwrap();
        let signed = RosterFile::new(signed, Some(delegation()));
        let roster = as_file(b"", |path| signed.write(path).map(|()| std::fs::read(path)));
        vec![network().to_toml().into(), with_roots().to_toml().into(), roster.unwrap().unwrap()]
    },
};

/// A roster or a provider's addresses, as peers pass them on.
pub const NOTICE: Target = Target {
    name: "notice",
    run: |data| {
        let (id, key) = ([0; 32], PublicKey::from(&key()));
        if let Ok(signed) = postcard::from_bytes::<Signed<Roster>>(data) {
            assert!(!signed.is_by(&key, &id) || signed.notice == network().roster);
        }
        if let Ok(signed) = postcard::from_bytes::<Signed<Whereabouts>>(data) {
            assert!(!signed.is_by(&key, &id) || signed.notice == whereabouts());
        }
    },
    seeds: || {
        let roster = postcard::to_stdvec(&Signed::new(network().roster, &[0; 32], &key()).unwrap());
        let moved = postcard::to_stdvec(&Signed::new(whereabouts(), &[0; 32], &key()).unwrap());
        vec![roster.unwrap(), moved.unwrap()]
    },
};

pub fn announcement() -> Signed<Announcement> {
    let notice = Announcement { serial: 1, version: Version::new(9, 0, 0), text: "New.".into() };
    Signed::new(notice, &network().id(), &key()).unwrap()
}

pub fn whereabouts() -> Whereabouts {
    Whereabouts {
        key: (&key()).into(),
        number: 1,
        addresses: network().roster.providers.remove(0).addresses,
    }
}

/// Whatever parses prints as text that parses to the same.
fn assert_round_trip<T: FromStr + Display + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

/// The text as everything that a person may type or paste.
pub const TEXT: Target = Target {
    name: "text",
    run: |data| {
        let text = &*String::from_utf8_lossy(data);
        assert_round_trip::<Address>(text);
        assert_round_trip::<Tokens>(text);
        assert_round_trip::<LedgerHash>(text);
        assert_round_trip::<Pin>(text);
        assert_round_trip::<PublicKey>(text);
        assert_round_trip::<Endpoint>(text);
        assert_round_trip::<kestrel_wallet::Offer>(text);
        assert_round_trip::<kestrel_wallet::PreviewKey>(text);
        assert_round_trip::<kestrel_wallet::api::Cursor>(text);
        assert_round_trip::<kestrel_market::RowId>(text);
        let _ = Seed::from_words(text, "");
        // Each try of a passphrase takes as much memory as the file names.
        if backup::vault(text).is_ok_and(|vault| vault.memory_mib() <= Some(LEAST_KDF_MIB)) {
            let _ = backup::open(text, &wallet_network(), PASSPHRASE);
        }
        let _ = kestrel_wallet::read_psbts(text);
        let _ = wallet_network().destination(text);
        // A wide range of deposit addresses takes seconds to derive.
        let bare = kestrel_ledger::unpaste(text).replace('>', "");
        if bare.split("[0,").skip(1).all(|last| last.find(']') < Some(3)) {
            let _ = Wallet::watch(small_network(), text);
        }
        let _ = (kestrel_wallet::typed::fee_rate(text), kestrel_wallet::typed::height(text));
        for asset in [Asset::TOKEN, Asset::COIN] {
            let _ = Units::parse(text, asset).map(|units| units.decimal(asset));
        }
    },
    seeds: || {
        let made = [
            FIXTURE.genesis.allocations[0].owner.to_string(),
            PublicKey::from(&key()).to_string(),
            Seed::from_entropy([7; 16]).words().to_string(),
            TRADERS.offer.to_string(),
            backup::encode(&TRADERS.maker_file),
            sealed_backup(),
            desks_descriptors(),
        ];
        let typed = [
            "1,234.50 coin",
            "[::1]:7411",
            "7-00000000000000ff",
            "1BoatSLRHtKNngkdXEeobR76b53LETtpyT",
        ];
        made.into_iter().map(Vec::from).chain(typed.map(Vec::from)).collect()
    },
};
