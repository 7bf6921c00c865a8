use kestrel_chain::{Reader, write_varint};
use kestrel_ledger::{Address, AddressError, Entry, Genesis, GenesisError, Owner, Payload, Tokens};
use proptest::prelude::*;

use crate::world::*;

#[test]
fn addresses_work_as_people_paste_them() {
    let text = owner('a').to_string();
    let (head, tail) = text.split_at(30);
    for pasted in [
        text.to_uppercase(),
        format!(" {text}\r\n"),
        format!("“{text}”"),
        format!("\u{feff}{head}\n{tail}"),
    ] {
        assert_eq!(pasted.parse(), Ok(Address(owner('a'))), "{pasted:?}");
    }
}

#[test]
fn a_bad_address_says_what_is_wrong() {
    let text = owner('a').to_string();
    let parse = |text: &str| text.parse::<Address>().unwrap_err();
    assert_eq!(parse(&text[..text.len() - 1]), AddressError::Mistyped);
    assert_eq!(parse(&text.replacen("kst1p", "kst1z", 1)), AddressError::Mistyped);
    assert_eq!(parse("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"), AddressError::OtherPrefix);
    assert_eq!(parse(""), AddressError::NotAnAddress);
}

#[test]
fn a_genesis_from_a_file_is_checked() {
    let genesis = World::new().genesis;
    let json = serde_json::to_value(&genesis).unwrap();
    assert_eq!(json["allocations"][0]["amount"], "100");
    assert_eq!(serde_json::from_value::<Genesis>(json).unwrap(), genesis);
    let with = |change: fn(&mut Genesis)| {
        let mut genesis = genesis.clone();
        change(&mut genesis);
        genesis.validate()
    };
    assert_eq!(with(|genesis| genesis.allocations.clear()), Err(GenesisError::Empty));
    assert_eq!(
        with(|genesis| genesis.allocations[1].amount = Tokens::ZERO),
        Err(GenesisError::Empty)
    );
    assert_eq!(with(|genesis| genesis.allocations[1].vout = 0), Err(GenesisError::Unordered));
    assert_eq!(
        with(|genesis| genesis.allocations[1].amount = Tokens(u64::MAX)),
        Err(GenesisError::TooMuch)
    );
}

/// Mostly small bytes, which get further into a parser than uniform ones.
fn bytes() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![3 => 0..4u8, 1 => any::<u8>()], 0..70)
}

proptest! {
    #[test]
    fn a_varint_has_one_encoding(value: u64, shift in 0..64u32, bytes in prop::collection::vec(any::<u8>(), 0..12)) {
        let mut written = Vec::new();
        write_varint(&mut written, value >> shift);
        prop_assert_eq!(Reader::new(&written).varint(), Some(value >> shift));
        if let Some(read) = Reader::new(&bytes).varint() {
            written.clear();
            write_varint(&mut written, read);
            prop_assert!(bytes.starts_with(&written));
        }
    }

    #[test]
    fn a_payload_has_one_encoding(body in bytes()) {
        let script = [&[0x6a, 3 + body.len() as u8], &b"KST"[..], &body].concat();
        if let Some((payload, nonce)) = Payload::from_script(&script) {
            prop_assert_eq!(payload.script(nonce).into_bytes(), script);
        }
    }

    #[test]
    fn owners_survive_text_and_rows(version in 0..=16u8, program: [u8; 32], long: bool, amount: u64, recovered: u32) {
        let program = &program[..if long { 32 } else { 20 }];
        let opcode = if version == 0 { 0 } else { 0x50 + version };
        let owner = Owner::from_script(&[&[opcode, program.len() as u8], program].concat()).unwrap();
        prop_assert_eq!(owner.to_string().parse(), Ok(owner));
        let entry = Entry { amount: Tokens(amount), owner, recovered: recovered.try_into().ok() };
        prop_assert_eq!(Entry::from_bytes(&entry.to_bytes()), Some(entry));
    }

    #[test]
    fn any_text_is_an_address_or_an_error(text in "(kst1)?\\PC{0,90}") {
        prop_assert!(text.parse::<Address>().is_err());
    }
}
