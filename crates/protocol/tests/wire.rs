//! The vectors in `docs/spec/wire.md`, and decoding of bytes that are no message.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::limits::{MAX_HEADERS, MAX_MESSAGE_BYTES};
use kestrel_protocol::{
    Annex, Claim, DecodeError, Dissent, Form, Ground, Hello, Message, Service, SliceSet, VERSION,
    added_field,
};
use proptest::prelude::*;

const NETWORK: [u8; 32] = [0x11; 32];

fn block() -> BlockId {
    BlockId { height: 1000, hash: "22".repeat(32).parse().unwrap() }
}

fn claim(provider: u8) -> Claim {
    let (ledger, time_ms) = (Some(LedgerHash([0x33; 32])), 1_800_000_000_000);
    Claim::new(provider, (block(), ledger), time_ms, 5)
}

/// A claim as earlier releases have kept it for evidence.
fn kept_claim() -> Claim {
    Claim { boot: 0, ..claim(3) }
}

fn statements() -> Message {
    let key = SigningKey::from_bytes(&[0x44; 32]);
    Message::Statements(
        [3, 4].map(|provider| Arc::new(claim(provider).sign(&NETWORK, &key))).to_vec(),
    )
}

fn encoded(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    assert_eq!((message.wire_len(), Message::decode(&bytes).as_ref()), (bytes.len(), Ok(message)));
    bytes
}

#[test]
fn the_documented_vectors_are_the_real_bytes() {
    let page: String = include_str!("../../../docs/spec/wire.md").split_whitespace().collect();
    let slices: SliceSet = [0, 9].into_iter().collect();
    let request = Message::GetSlices { block: block(), slices, outline: true, form: Form::Thin };
    let root = Root { first: 30, block: BlockId { height: 999, ..block() }, hash: [0x55; 32] };
    let annexed = Claim { annex: Some(Annex::new(Some(9), Some(root), false)), ..claim(3) };
    let vectors = [
        claim(3).signed_bytes(&NETWORK),
        annexed.signed_bytes(&NETWORK),
        encoded(&statements()),
        encoded(&request),
    ];
    let missing: Vec<_> =
        vectors.iter().map(hex::encode).filter(|hex| !page.contains(hex)).collect();
    assert!(missing.is_empty(), "not in the page: {missing:#?}");
}

#[test]
fn a_missing_ledger_hash_is_written_as_zeros() {
    let claim = Claim { ledger: None, ..claim(3) };
    let statement = Arc::new(claim.sign(&NETWORK, &SigningKey::from_bytes(&[0x44; 32])));
    let bytes = hex::encode(encoded(&Message::Statements(vec![statement])));
    assert!(bytes.contains(&("22".repeat(32) + &"00".repeat(32) + "0003")), "{bytes}");
}

#[test]
fn grounds_are_signed_last_and_only_with_a_rejection() {
    let signed = |ground| {
        Claim { dissents: vec![Dissent::new(block(), ground)], ..kept_claim() }
            .signed_bytes(&NETWORK)
    };
    let bare = kept_claim().signed_bytes(&NETWORK);
    let lacking = [&bare[..bare.len() - 2], &[1, 0xe8, 7, 32], &[0x22; 32], &[0]].concat();
    assert_eq!(signed(Ground::Lacking), lacking);
    assert_eq!(signed(Ground::Rejected), [lacking, vec![0, 1, 1]].concat());
}

/// An annex as earlier releases have written it in their evidence.
fn kept_annex(index: Option<(u32, u32, [u8; 16])>) -> Option<Annex> {
    let digest = [0x55; 16];
    let written = serde_json::json!({ "digest": digest, "fee_rate": 9, "index": index });
    let annex: Annex = serde_json::from_value(written).unwrap();
    // The node writes its evidence anew whenever it has more.
    serde_json::from_str(&serde_json::to_string(&annex).unwrap()).unwrap()
}

#[test]
fn the_signature_covers_an_annexs_index() {
    let signed = |index| Claim { annex: kept_annex(index), ..kept_claim() }.signed_bytes(&NETWORK);
    assert_eq!(
        signed(Some((2, 7, [0x66; 16]))),
        [&signed(None)[..], &[0, 1, 2, 7], &[0x66; 16]].concat()
    );
}

#[test]
fn an_annex_is_signed_after_the_bytes_that_a_claim_has_without_one() {
    let expected = [&kept_claim().signed_bytes(&NETWORK)[..], &[1], &[0x55; 16], &[1, 9]].concat();
    assert_eq!(Claim { annex: kept_annex(None), ..kept_claim() }.signed_bytes(&NETWORK), expected);
}

#[test]
fn the_signature_covers_the_boot_and_everything_before_it() {
    let expected = [&kept_claim().signed_bytes(&NETWORK)[..], &[0, 0, 0, 5]].concat();
    assert_eq!(claim(3).signed_bytes(&NETWORK), expected);
    let annex = kept_annex(Some((2, 7, [6; 16])));
    let full = Claim { annex, dissents: vec![Dissent::new(block(), Ground::Rejected)], ..claim(3) };
    let expected = [Claim { boot: 0, ..full.clone() }.signed_bytes(&NETWORK), vec![5]].concat();
    assert_eq!(full.signed_bytes(&NETWORK), expected);
}

#[test]
fn the_signature_covers_the_rewinds() {
    let expected = [&claim(3).signed_bytes(&NETWORK)[..], &[0, 0, 0, 2]].concat();
    assert_eq!(Claim { rewinds: 2, ..claim(3) }.signed_bytes(&NETWORK), expected);
}

#[test]
fn no_two_annexes_have_the_same_signed_bytes() {
    let root = Root { first: 2, block: block(), hash: [0x66; 32] };
    let lower = BlockId { height: 999, ..block() };
    let roots = [root, Root { first: 3, ..root }, Root { block: lower, ..root }];
    let roots = roots.into_iter().chain([Root { hash: [0; 32], ..root }]).map(Some).chain([None]);
    let mut annexes = vec![None];
    for root in roots {
        for (fee_rate, is_pruned) in [(None, false), (Some(9), false), (Some(9), true)] {
            let written = serde_json::to_value(Annex::new(fee_rate, root, is_pruned)).unwrap();
            // A relay could add what an earlier release signed, or shorten the root.
            let additions = [
                ("/is_pruned", is_pruned.into()),
                ("/digest", serde_json::json!(vec![0x55; 16])),
                ("/index", serde_json::json!((2, 7, vec![0x66; 16]))),
                ("/root/block", serde_json::Value::Null),
            ];
            for (field, value) in additions {
                let mut written = written.clone();
                written.pointer_mut(field).into_iter().for_each(|it| *it = value.clone());
                annexes.push(Some(serde_json::from_value::<Annex>(written).unwrap()));
            }
        }
    }
    let signed = |annex| Claim { annex, ..claim(3) }.signed_bytes(&NETWORK);
    for (a, b) in annexes.iter().flat_map(|a| annexes.iter().map(move |b| (*a, *b))) {
        assert_eq!(signed(a) == signed(b), a == b, "{a:?} {b:?}");
    }
}

#[test]
fn a_version_refusal_has_the_same_bytes_for_ever() {
    assert_eq!(encoded(&Message::WrongVersion { speaks: 9 }), [1, 9]);
}

#[test]
fn the_documented_version_is_the_one_spoken() {
    assert!(
        include_str!("../../../docs/spec/wire.md").contains(&format!("The version is {VERSION}."))
    );
}

#[test]
fn a_hello_of_an_earlier_release_is_read_far_enough_to_refuse_it() {
    // Version 3, a network, roster 0, no nonce, joins, listens on port 7413, not needy, no provider.
    let old = [&[0, 3][..], &NETWORK, &[0, 0, 1, 2, 0xf5, 0x39, 0, 0]].concat();
    assert!(matches!(Message::decode(&old), Ok(Message::Hello(hello)) if hello.version == 3));
    let mislabelled = [&[0, VERSION as u8], &old[2..]].concat();
    assert!(Message::decode(&mislabelled).is_err());
}

#[test]
fn the_longest_evidence_of_a_false_proof_fits_a_message() {
    encoded(&Message::FalseProof(vec![0; kestrel_chain::MAX_FALSE_PROOF_BYTES].into()));
}

#[test]
fn a_header_that_follows_the_one_before_it_takes_49_bytes_and_any_other_still_arrives() {
    let first = bitcoin::constants::genesis_block(bitcoin::Network::Regtest).header;
    let child = kestrel_chain::Header { prev_blockhash: first.block_hash(), ..first };
    let message = |headers: &[_]| Message::Headers { parent: block(), headers: headers.to_vec() };
    let added = |next| encoded(&message(&[first, next])).len() - encoded(&message(&[first])).len();
    assert_eq!([child, first].map(added), [49, 81]);

    let mut too_many = Vec::new();
    message(&vec![first; MAX_HEADERS + 1]).encode(&mut too_many);
    assert!(Message::decode(&too_many).is_err());
}

#[test]
fn long_and_cut_messages_are_refused() {
    let long = vec![0; MAX_MESSAGE_BYTES + 1];
    assert_eq!(Message::decode(&long), Err(DecodeError::TooLong(long.len())));
    let unknown = vec![127; MAX_MESSAGE_BYTES + 1];
    assert_eq!(Message::decode(&unknown), Err(DecodeError::TooLong(long.len())));
    let whole = encoded(&statements());
    assert!((0..whole.len()).all(|cut| Message::decode(&whole[..cut]).is_err()));
}

#[test]
fn a_later_releases_messages_and_services_are_read_as_unknown() {
    for number in [127, 128, u32::MAX] {
        let bytes = postcard::to_stdvec(&(number, "any fields")).unwrap();
        assert_eq!(Message::decode(&bytes), Ok(Message::Unknown));
    }
    let ask =
        Message::Ask { call: 7, service: Service::Unknown, body: vec![5].into(), window: None };
    assert_eq!(Message::decode(&[encoded(&ask)[0], 7, 99, 1, 5]), Ok(ask));
}

#[test]
fn releases_with_and_without_a_final_field_read_each_other() {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    enum Later {
        Hello(Hello, #[serde(deserialize_with = "added_field")] Option<String>),
    }
    let hello = Hello { version: VERSION, join: true, ..Hello::default() };
    let (old, new) = (Message::Hello(hello.clone().into()), |it| Later::Hello(hello.clone(), it));
    let bytes = postcard::to_stdvec(&new(Some("more".into()))).unwrap();
    assert_eq!(postcard::from_bytes(&bytes), Ok(new(Some("more".into()))));
    assert_eq!(postcard::from_bytes(&encoded(&old)), Ok(new(None)));
    assert_eq!(Message::decode(&bytes), Ok(old));
}

proptest! {
    #[test]
    fn a_damaged_message_is_refused_or_is_another_message(place: prop::sample::Index, flip in 1..=u8::MAX) {
        let mut bytes = encoded(&statements());
        *place.get_mut(&mut bytes) ^= flip;
        prop_assert_ne!(Message::decode(&bytes), Ok(statements()));
    }
}
