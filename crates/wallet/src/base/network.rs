//! What the wallet must know about its network, and addresses on it.

use bitcoin::absolute::LockTime;
use bitcoin::bech32::{Hrp, segwit};
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{
    OutPoint, Psbt, PubkeyHash, Script, ScriptBuf, ScriptHash, Sequence, Transaction, TxIn, TxOut,
    Txid, WitnessProgram, WitnessVersion, base58,
};
use kestrel_ledger::{Address, AddressError, Owner, Tokens, find_nonce, is_mixed_case, unpaste};

use crate::api::Units;
use crate::base::{
    Asset, Error, FAR_KEYS, MAX_COIN, RING_KEYS, Result, Side, Terms, amount, coin, input, output,
};

const MWEB_PREFIXES: [&str; 2] = ["ltcmweb1", "tmweb1"];
const NOT_BARE: &str = "give the address alone, without the words or marks around it";
const UNGUARDED: &str = "anyone could spend what is sent to this kind of address";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Network {
    /// Keeps a wallet file and an offer from being used on another network.
    pub id: [u8; 32],
    pub mark: u8,
    /// The height of the token's genesis.
    pub genesis_height: u32,
    /// The first block that can have paid restored words. A node sets it to where taproot began.
    pub first_coin_height: u32,
    /// The transaction that issued the token. A wallet that trades must be given it.
    pub genesis_txid: Option<Txid>,
    /// BIP44's number for the base chain.
    pub coin_type: u32,
    /// The least that full nodes relay in a taproot output, and so what a token output holds.
    pub dust: u64,
    /// How many keys each branch has in its ring. Only tests change it, and never to under 50.
    pub ring_keys: u32,
    /// How many more a wallet knows if its seed may have been used without rings.
    pub far_keys: u32,
    pub derivation: Derivation,
    prefix: Hrp,
    /// The first bytes of Base58 addresses: for a key hash, for a script hash, and for a script hash
    /// in the older form that Litecoin shares with Bitcoin.
    legacy: [u8; 3],
}

/// The key at an index of some branch.
pub type KeyAt<'a> = &'a (dyn Fn(u32) -> [u8; 32] + Sync);

/// Gives the keys at some indexes, in order. Far keys take a core seconds, so a driver may use all of its cores.
#[derive(Clone, Copy, Debug, Eq)]
pub struct Derivation(pub fn(std::ops::Range<u32>, KeyAt) -> Vec<[u8; 32]>);

impl Default for Derivation {
    fn default() -> Self {
        Self(|indexes, key| indexes.map(key).collect())
    }
}

/// They all give the same keys.
impl PartialEq for Derivation {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// Where a payment goes. The kind of address decides what is paid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Destination {
    Tokens(Owner),
    Coin(ScriptBuf),
}

impl Destination {
    pub(crate) fn asset(&self) -> Asset {
        match self {
            Self::Tokens(_) => Asset::TOKEN,
            Self::Coin(_) => Asset::COIN,
        }
    }
}

impl Network {
    /// `coin_prefix` begins the base chain's segwit addresses, and so tells the chain. One that is
    /// not known is taken for a test chain of Bitcoin's.
    pub fn new(id: [u8; 32], coin_prefix: &str, mark: u8, genesis_height: u32) -> Result<Self> {
        let (legacy, coin_type) = match coin_prefix {
            "bc" => ([0, 5, 5], 0),
            "ltc" => ([48, 50, 5], 2),
            "tltc" | "rltc" => ([111, 58, 196], 1),
            _ => ([111, 196, 196], 1),
        };
        let prefix = Hrp::parse(coin_prefix).ok().filter(|prefix| prefix.len() <= 16);
        let prefix = prefix.ok_or_else(|| {
            Error::BadRequest("the network file's coin_prefix is not valid".into())
        })?;
        Ok(Self {
            id,
            mark,
            genesis_height,
            first_coin_height: genesis_height,
            genesis_txid: None,
            coin_type,
            dust: kestrel_messages::dust(coin_prefix),
            ring_keys: RING_KEYS,
            far_keys: FAR_KEYS,
            derivation: Derivation::default(),
            prefix,
            legacy,
        })
    }

    /// The least that full nodes relay in an output with this script.
    pub(crate) fn dust_for(&self, script: &Script) -> u64 {
        script.minimal_non_dust().to_sat() * self.dust / 330
    }

    /// What an offer's output of this value holds for its cancellation.
    pub fn reserve_in(&self, carrier: u64) -> u64 {
        carrier.saturating_sub(self.dust)
    }

    /// What begins a payment link for base coin.
    pub(crate) fn coin_scheme(&self) -> &'static str {
        if self.prefix.as_str().ends_with("ltc") { "litecoin" } else { "bitcoin" }
    }

    pub(crate) fn coin_symbol(&self) -> &'static str {
        if self.coin_scheme() == "litecoin" { "LTC" } else { "BTC" }
    }

    pub(crate) fn coin_address(&self, taproot: &Script) -> String {
        self.address_of(taproot).expect("a witness program")
    }

    /// The base-coin address of any script that has one.
    pub(crate) fn address_of(&self, script: &Script) -> Option<String> {
        let bytes = script.as_bytes();
        let legacy = |kind: u8, hash: &[u8]| base58::encode_check(&[&[kind], hash].concat());
        match script.witness_version() {
            Some(version) => segwit::encode(self.prefix, version.to_fe(), &bytes[2..]).ok(),
            None if script.is_p2pkh() => Some(legacy(self.legacy[0], &bytes[3..23])),
            None => script.is_p2sh().then(|| legacy(self.legacy[1], &bytes[2..22])),
        }
    }

    /// Reads an address as it was typed or pasted.
    pub fn destination(&self, text: &str) -> Result<Destination> {
        self.bare_destination(text).map_err(|cause| match self.holds_address(text) {
            true if !text.contains(':') => Error::BadAddress(NOT_BARE.into()),
            _ => cause,
        })
    }

    /// Whether any word of the text is an address.
    pub(crate) fn holds_address(&self, text: &str) -> bool {
        let mut words = text.split(|c: char| !c.is_ascii_alphanumeric());
        words.any(|word| self.bare_destination(word).is_ok())
    }

    fn bare_destination(&self, text: &str) -> Result<Destination> {
        let bad = |cause: &dyn ToString| Err(Error::BadAddress(cause.to_string()));
        match text.parse::<Address>() {
            Ok(Address(owner)) if !needs_signature(owner.script()) => return bad(&UNGUARDED),
            Ok(Address(owner)) => return Ok(Destination::Tokens(owner)),
            Err(AddressError::OtherPrefix | AddressError::NotAnAddress) => {}
            Err(cause) => return bad(&cause),
        }
        let text = unpaste(text);
        if text.contains(':') {
            return bad(&"this is a payment link; give only the address in it");
        }
        let other_chain =
            format!("this address is for another chain; here they start {}1", self.prefix);
        let lower = text.to_ascii_lowercase();
        if MWEB_PREFIXES.iter().any(|prefix| lower.starts_with(prefix)) {
            return bad(&format!(
                "this wallet can't pay Litecoin's MWEB addresses; ask for one that starts {}1",
                self.prefix
            ));
        }
        if let Ok((prefix, version, program)) = segwit::decode(&lower) {
            let version = WitnessVersion::try_from(version).ok();
            let program = version.and_then(|version| WitnessProgram::new(version, &program).ok());
            return match program.as_ref().map(ScriptBuf::new_witness_program) {
                _ if prefix != self.prefix => bad(&other_chain),
                _ if is_mixed_case(&text) => bad(&AddressError::MixedCase),
                Some(script) if needs_signature(&script) => Ok(Destination::Coin(script)),
                _ => bad(&UNGUARDED),
            };
        }
        let decoded =
            Some(&text).filter(|text| text.len() < 40).map(|text| base58::decode_check(text));
        match decoded.and_then(|bytes| <[u8; 21]>::try_from(bytes.ok()?).ok()) {
            Some([kind, hash @ ..]) if kind == self.legacy[0] => {
                Ok(Destination::Coin(ScriptBuf::new_p2pkh(&PubkeyHash::from_byte_array(hash))))
            }
            Some([kind, hash @ ..]) if self.legacy[1..].contains(&kind) => {
                Ok(Destination::Coin(ScriptBuf::new_p2sh(&ScriptHash::from_byte_array(hash))))
            }
            Some(_) => bad(&other_chain),
            None => bad(&format!(
                "this address is mistyped or cut short; they start kst1 for tokens and {}1 for base coin",
                self.prefix
            )),
        }
    }

    /// An input for an output that may carry tokens. One that spends the genesis transaction shows
    /// that it is not in the genesis block, so that others can replay it while it is unconfirmed.
    pub(crate) fn input(&self, from: OutPoint) -> TxIn {
        match self.genesis_txid == Some(from.txid) {
            true => TxIn { sequence: LATER_BLOCK, ..input(from) },
            false => input(from),
        }
    }

    /// No ledger applies the genesis block. So a transaction in it is mined, and yet its inputs keep
    /// their entries and a replay would find tokens on its outputs.
    pub(crate) fn may_be_in_genesis_block(&self, tx: &Transaction) -> bool {
        let is_genesis = |it: &&TxIn| self.genesis_txid == Some(it.previous_output.txid);
        let mut inputs = tx.input.iter().filter(is_genesis).peekable();
        inputs.peek().is_some()
            && !(tx.version == Version::TWO && inputs.any(|it| it.sequence == LATER_BLOCK))
    }

    pub(crate) fn first_without_lock(
        &self,
        mut spent: impl Iterator<Item = OutPoint>,
    ) -> Option<OutPoint> {
        spent.find(|&from| self.input(from) == input(from))
    }

    pub(crate) fn locked_until(&self, mut psbt: Psbt, time: u32) -> Result<Psbt> {
        psbt.unsigned_tx.lock_time = LockTime::from_consensus(time);
        find_nonce(&mut psbt.unsigned_tx, self.mark).map_err(Error::unsafe_because)?;
        Ok(psbt)
    }

    pub(crate) fn carrier_for(&self, to: &kestrel_ledger::Owner) -> TxOut {
        output(self.dust_for(to.script()).max(self.dust), to.script().into())
    }

    /// What a maker must bring: tokens, or base coin for the price, a carrier and change.
    pub(crate) fn cost_of(&self, terms: Terms) -> u64 {
        match terms.side {
            Side::Buy => terms.price.saturating_add(2 * self.dust),
            Side::Sell => terms.tokens.0,
        }
    }

    /// The most tokens that stock of this `worth` can trade at a rate.
    pub(crate) fn affordable(&self, worth: u64, rate: Terms) -> Tokens {
        if rate.side == Side::Sell {
            return Tokens(worth);
        }
        let coin = worth.saturating_sub(self.cost_of(Terms { price: 0, ..rate }));
        let affordable = u128::from(coin) * u128::from(rate.tokens.0) / u128::from(rate.price);
        Tokens(affordable.try_into().unwrap_or(u64::MAX))
    }
}

/// Whether the base chain's rules guard this witness program. Later versions have no rules yet.
fn needs_signature(script: &Script) -> bool {
    script.is_p2tr() || script.is_p2wpkh() || script.is_p2wsh()
}

/// An address without what a paste adds, and in lower case unless its case matters.
pub(crate) fn tidy_address(text: &str) -> String {
    let text = unpaste(text);
    Some(text.to_ascii_lowercase()).filter(|lower| segwit::decode(lower).is_ok()).unwrap_or(text)
}

/// Keeps a transaction out of the block that holds its input's parent (BIP68).
const LATER_BLOCK: Sequence = Sequence(1);

impl Network {
    pub(crate) fn coin_payment(&self, script: ScriptBuf, units: Units) -> Result<TxOut> {
        let (value, least) = (amount(units, MAX_COIN)?, self.dust_for(&script));
        (value >= least).then(|| output(value, script)).ok_or_else(|| {
            Error::BadAmount(format!("full nodes relay no payment of under {}", coin(least)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAPROOT: &str = "bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcr";

    fn read(text: &str) -> Result<Destination, String> {
        let network = Network::new([0; 32], "bc", 0x4b, 0).unwrap();
        network.destination(text).map_err(|error| error.to_string())
    }

    #[test]
    fn coin_addresses_agree_with_the_bitcoin_crate() {
        for text in
            [TAPROOT, "1BvBMSEYstWetqTFn5Au4m4GFg7xJaNVN2", "3J98t1WpEZ73CNmQviecrnyiWrnqRhWNLy"]
        {
            let script =
                text.parse::<bitcoin::Address<_>>().unwrap().assume_checked().script_pubkey();
            let network = Network::new([0; 32], "bc", 0x4b, 0).unwrap();
            assert_eq!(network.address_of(&script).unwrap(), text);
            assert_eq!(read(&format!(" \"{text}\"\r\n")), Ok(Destination::Coin(script)));
        }
        assert_eq!(read(&TAPROOT.to_uppercase()), read(TAPROOT));
    }

    #[test]
    fn a_wrong_address_is_explained() {
        let cause = |text: &str| read(text).unwrap_err();
        assert!(cause(&TAPROOT[..50]).contains("mistyped"));
        assert!(cause("tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx").contains("another chain"));
        assert!(cause("bc1sw50qgdz25j").contains("anyone could spend"));
        assert!(cause(&format!("bitcoin:{TAPROOT}?amount=1")).contains("payment link"));
    }

    #[test]
    fn tokens_go_only_to_scripts_that_need_a_signature() {
        let hrp = Hrp::parse_unchecked("kst");
        for (version, bytes) in (0..=16u8).flat_map(|version| [(version, 20), (version, 32)]) {
            let text = segwit::encode(hrp, version.try_into().unwrap(), &vec![7; bytes]).unwrap();
            let is_known = version == 0 || (version, bytes) == (1, 32);
            let refusal = read(&text).err();
            assert_eq!(refusal.is_none(), is_known, "{text}");
            assert!(refusal.is_none_or(|cause| cause.contains("anyone could spend")));
        }
    }

    #[test]
    fn mixed_case_is_refused_as_bip173_requires() {
        let tokens = segwit::encode_v1(Hrp::parse_unchecked("kst"), &[7; 32]).unwrap();
        for text in [TAPROOT, &tokens] {
            let capitalised = text[..1].to_uppercase() + &text[1..];
            assert!(read(&capitalised).unwrap_err().contains("upper and lower case"), "{text}");
        }
    }

    #[test]
    fn litecoin_has_two_forms_of_p2sh_address_and_its_mweb_ones_are_named() {
        for (prefix, kinds, mweb) in [("ltc", [50, 5], "ltcmweb"), ("rltc", [58, 196], "tmweb")] {
            let network = Network::new([0; 32], prefix, 0x4b, 0).unwrap();
            let script = ScriptBuf::new_p2sh(&ScriptHash::from_byte_array([7; 20]));
            for kind in kinds {
                let text = base58::encode_check(&[&[kind], &[7; 20][..]].concat());
                assert_eq!(network.destination(&text), Ok(Destination::Coin(script.clone())));
            }
            let refusal = network.destination(&format!("{mweb}1qq{}", "x".repeat(110)));
            assert!(refusal.unwrap_err().to_string().contains("MWEB"));
        }
    }
}
