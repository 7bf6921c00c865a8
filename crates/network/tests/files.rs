use std::fs;

use bitcoin::hashes::Hash;
use kestrel_chain::{Checkpoint, Params, Txid};
use kestrel_index::Root;
use kestrel_ledger::{Allocation, Genesis, LedgerHash, Owner, Tokens};
use kestrel_network::*;

fn key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

fn provider(seed: u8) -> Provider {
    let addresses = vec![format!("p{seed}.example.org:7411").parse().unwrap()];
    Provider { name: format!("provider {seed}"), key: (&key(seed)).into(), addresses }
}

fn network() -> Network {
    let checkpoint =
        Checkpoint::genesis(bitcoin::constants::genesis_block(bitcoin::Network::Regtest).header);
    let owner = Owner::from_script(&[&[0x51, 32][..], &[9; 32]].concat()).unwrap();
    Network {
        name: "test".into(),
        mark: 0x4b,
        coin_prefix: "bcrt".into(),
        private_addresses: false,
        maintainer: Some((&key(0)).into()),
        keys: None,
        revoked: Vec::new(),
        signatures: Vec::new(),
        release: Some(Release { hash: [3; 32], bytes: 1_000, block: checkpoint.id }),
        roster: Roster::new(1, vec![provider(1), provider(2)]),
        chain: Params::bitcoin_regtest(),
        genesis: Genesis {
            block: checkpoint.id,
            txid: Txid::from_byte_array([0x4b; 32]),
            allocations: vec![Allocation { vout: 1, amount: Tokens(21_000_000), owner }],
        },
        checkpoint,
    }
}

fn read(bytes: impl AsRef<[u8]>) -> Result<Network, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    Network::read(file.path()).map_err(|error| error.to_string())
}

#[test]
fn a_network_file_survives_editors() {
    let text = network().to_toml();
    for saved in [
        text.clone(),
        format!("\u{feff}{text}"),
        text.replace('\n', "\r\n"),
        text.trim_end().to_owned(),
    ] {
        assert_eq!(read(saved), Ok(network()));
    }
    let utf16: Vec<u8> =
        format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read(utf16), Ok(network()));
    let code_page = [b"# se\xf1al\n", text.as_bytes()].concat();
    assert!(read(code_page).unwrap_err().contains("save it as UTF-8"));
}

#[test]
fn a_network_file_that_is_cut_short_or_wrong_is_refused() {
    let text = network().to_toml();
    for (end, _) in text.trim_end().match_indices('\n') {
        assert!(read(&text[..end]).is_err(), "cut at byte {end}");
    }
    for (from, to, complaint) in [
        ("version = 1\nname", "version = 4\nname", "upgrade Kestrel"),
        ("private_addresses", "private_adresses", "private_adresses"),
        ("provider 2", "provider 1", "of an earlier one"),
        ("provider 2", "<b>", "letters, digits"),
        ("p1.example.org:7411", "p1.example.org", "HOST:PORT"),
        ("p1.example.org", "192.168.0.2", "private_addresses"),
        ("nonce = 2", "nonce = 3", "checkpoint"),
        ("bcrt", "BC", "coin_prefix"),
        ("bcrt", "bc.", "coin_prefix"),
        ("bcrt", "", "coin_prefix"),
        ("mark = \"4b\"", "mark = 75", "line 4: "),
        ("mark = ", "mark\u{a0}= ", "no-break space"),
        ("\"4b\"", "“4b”", "straight quotes"),
    ] {
        let error = read(text.replace(from, to)).unwrap_err();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn a_name_may_have_combining_marks() {
    for name in ["Zoe\u{308}", "प्रदाता", "ผู้ให้บริการ"] {
        let network = read(network().to_toml().replace("provider 1", name)).unwrap();
        assert_eq!(network.roster.providers[0].name, name);
    }
}

#[test]
fn the_id_follows_the_rules_but_not_the_roster_or_the_release() {
    let id = network().id();
    let roster = Roster::new(9, vec![provider(3)]);
    assert_eq!(Network { roster, release: None, maintainer: None, ..network() }.id(), id);
    assert_ne!(Network { mark: 0, ..network() }.id(), id);
    assert_ne!(Network { chain: Params::bitcoin(), ..network() }.id(), id);
}

#[test]
fn the_rules_take_their_number_from_the_roster_that_gives_their_keys() {
    let later = Roster::new(9, vec![provider(3)]);
    let rules = network().rules(&later);
    assert_eq!((rules.roster_number, rules.roster), (9, vec![key(3).verifying_key()]));
}

#[test]
fn a_key_file_is_never_replaced_and_damage_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("provider.key");
    write_key(&path, &key(1)).unwrap();
    assert!(matches!(write_key(&path, &key(2)), Err(FileError::Exists { .. })));
    assert_eq!(read_key(&path).unwrap(), key(1));
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o077, 0);

    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"0101", "\"0102")).unwrap();
    assert!(read_key(&path).unwrap_err().to_string().contains("halves"));
}

#[test]
fn a_signed_roster_holds_for_one_signer_one_network_and_its_own_contents() {
    let (id, maintainer) = (network().id(), PublicKey::from(&key(0)));
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("roster.toml");
    Signed::new(network().roster, &id, &key(0)).unwrap().write(&path).unwrap();

    let mut signed = Signed::<Roster>::read(&path).unwrap();
    assert!(signed.is_by(&maintainer, &id));
    assert!(!signed.is_by(&(&key(1)).into(), &id));
    assert!(!signed.is_by(&maintainer, &[0; 32]));
    signed.notice.number += 1;
    assert!(!signed.is_by(&maintainer, &id));
}

#[test]
fn only_internet_addresses_are_public() {
    for (ip, public) in [
        ("203.0.113.5", true),
        ("2001:db8::5", true),
        ("127.0.0.1", false),
        ("10.1.2.3", false),
        ("169.254.0.9", false),
        ("100.64.0.1", false),
        ("0.0.0.0", false),
        ("::ffff:192.168.0.1", false),
        ("fd00::1", false),
    ] {
        assert_eq!(is_public(ip.parse().unwrap()), public, "{ip}");
    }
}

const LEDGER: LedgerHash = LedgerHash([4; 32]);

fn signed() -> Network {
    let mut network = network();
    [1, 2].into_iter().for_each(|seed| network.sign_release(LEDGER, &key(seed)));
    network
}

#[test]
fn a_release_counts_only_with_a_valid_signature_from_every_provider() {
    assert_eq!(read(signed().to_toml()).unwrap().signed_release(), network().release);
    assert!(signed().to_toml().contains("\nversion = 2\n"));
    let edits: [fn(&mut Network); 8] = [
        |it| it.sign_release(LedgerHash([5; 32]), &key(2)),
        |it| it.signatures.clear(),
        |it| it.signatures[1] = it.signatures[0],
        |it| it.roster.providers.push(provider(3)),
        |it| it.release.as_mut().unwrap().hash[0] ^= 1,
        |it| it.release.as_mut().unwrap().block.height += 1,
        |it| it.mark += 1,
        |it| it.revoked.push(Revoked([3; 32])),
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        let mut network = signed();
        edit(&mut network);
        assert_eq!(read(network.to_toml()).unwrap().signed_release(), None, "edit {number}");
    }
    let mut smaller = signed();
    smaller.roster.providers.pop();
    assert!(smaller.signed_release().is_some());
}

#[test]
fn a_signed_release_convinces_a_node_whose_file_lacks_it_while_most_of_its_roster_has_signed() {
    let shown = signed().rules(&signed().roster).release.unwrap();
    let mut older = Network { release: None, ..network() };
    for (newcomer, convinces) in [(3, true), (4, false)] {
        older.roster.providers.push(provider(newcomer));
        assert_eq!(shown.is_signed_by_most(&older.rules(&older.roster)), convinces);
    }
}

fn index() -> Root {
    Root { first: 0, block: network().release.unwrap().block, hash: [6; 32] }
}

fn attestation(seed: u8, index: Option<Root>) -> Attestation {
    let (id, Release { hash, block, .. }) = (network().id(), network().release.unwrap());
    let plain = Attestation::new(&id, block, hash, LEDGER, &key(seed));
    index.map_or(plain, |index| plain.with_index(&id, index, &key(seed)))
}

#[test]
fn a_release_pins_the_index_only_if_every_provider_has_signed_the_same() {
    let with = |other| {
        let mut network = signed();
        network.add_signature(&attestation(1, Some(index())));
        network.add_signature(&attestation(2, other));
        let read = read(network.to_toml()).unwrap();
        assert!(read.signed_release().is_some() && read.to_toml().contains("\nversion = 3\n"));
        read
    };
    let (mut pinned, Release { hash, .. }) = (with(Some(index())), network().release.unwrap());
    let pin = Some(IndexPin { release: hash, root: index() });
    assert_eq!(pinned.index_pin(), pin);
    let others = [Root { first: 1, ..index() }, Root { hash: [7; 32], ..index() }];
    for other in others.map(Some).into_iter().chain([None]) {
        assert_eq!(with(other).index_pin(), None, "{other:?}");
    }

    let mut older = network();
    older.add_signatures_from(pinned.signatures_as_text().as_bytes());
    older.add_signatures_from(signed().signatures_as_text().as_bytes());
    assert_eq!(older.index_pin(), pin);

    let forged = read(pinned.to_toml().replace(&"06".repeat(32), &"07".repeat(32))).unwrap();
    assert_eq!((forged.signed_release(), forged.index_pin()), (network().release, None));
    assert_eq!(forged.signatures_as_text(), signed().signatures_as_text());
    pinned.revoked.push(Revoked(hash));
    assert_eq!(pinned.index_pin(), None);
}

#[test]
fn an_attestation_survives_mail_and_no_change_of_a_digit() {
    [None, Some(index())].map(|index| attestation(1, index)).into_iter().for_each(survives_mail);
}

fn survives_mail(attestation: Attestation) {
    let (id, text) = (network().id(), attestation.to_string());
    let wrapped = |glue: &str| Vec::from_iter(text.as_bytes().chunks(7)).join(glue.as_bytes());
    let utf16 = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let letter = format!("Here it is: “{}”. Be good, Ann", text.to_uppercase()).into_bytes();
    let lines = ["\r\n> > ", "=\n", "\u{a0}", "\u{200b}"].map(wrapped);
    for message in lines.into_iter().chain([utf16, letter]) {
        assert_eq!(Attestation::find_all(&message, &id), [Ok(attestation)]);
    }
    assert_eq!(Attestation::find_all(text.as_bytes(), &[0; 32]), [Err(BadAttestation)]);
    for at in "kestrelsig1".len()..text.len() {
        let mut altered = text.clone().into_bytes();
        altered[at] = if altered[at] == b'0' { b'1' } else { b'0' };
        for message in [&altered, &text.as_bytes()[..at]] {
            assert_eq!(Attestation::find_all(message, &id), [Err(BadAttestation)], "digit {at}");
        }
    }
}

#[test]
fn a_network_file_and_a_signed_roster_from_before_there_were_monitors_still_verify() {
    let folder = std::path::Path::new("tests/fixtures/a42652a4");
    let network = Network::read(&folder.join("network.toml")).unwrap();
    let mut signed = Signed::<Roster>::read(&folder.join("roster.toml")).unwrap();
    assert!(signed.is_by(&network.maintainer.unwrap(), &network.id()));
    signed.notice.monitors.push(provider(9));
    assert!(!signed.is_by(&network.maintainer.unwrap(), &network.id()));
}

#[test]
fn a_poll_window_of_up_to_a_minute_reaches_the_rules_and_needs_a_newer_file() {
    let mut network = network();
    network.roster.poll_window = 60;
    assert!(network.to_toml().contains("\nversion = 3\n"));
    assert_eq!(read(network.to_toml()).as_ref(), Ok(&network));
    assert_eq!(network.rules(&network.roster).poll_window.as_secs(), 60);
    network.roster.poll_window = 61;
    assert!(read(network.to_toml()).unwrap_err().contains("up to 60 seconds"));
}

#[test]
fn a_roster_has_up_to_three_monitors_each_with_a_key_of_its_own() {
    let with = |seeds: &[u8]| {
        let mut network = network();
        let monitor = |(n, &seed)| Provider { name: format!("monitor {n}"), ..provider(seed) };
        network.roster.monitors = seeds.iter().enumerate().map(monitor).collect();
        read(network.to_toml()).map(|read| assert_eq!(read, network))
    };
    assert_eq!(with(&[3, 4, 5]), Ok(()));
    assert!(with(&[3, 4, 5, 6]).unwrap_err().contains("up to 3 monitors"));
    assert!([[3, 3], [3, 1]].iter().all(|it| with(it).unwrap_err().contains("an earlier one")));
}
