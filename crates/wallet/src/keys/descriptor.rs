//! Output descriptors, with which another node or other software can watch the wallet.

use bitcoin::bech32::Fe32;
use bitcoin::bip32::{Fingerprint, KeySource, Xpub};
use miniscript::descriptor::checksum::Engine;
use miniscript::descriptor::{DescriptorPublicKey, Wildcard};

use crate::base::{MAX_DEPOSIT_ADDRESSES, SECP, unwrapped};
use crate::keys::{Branch, network_kind};

/// A descriptor has no place for its size, so that follows it, as Bitcoin Core writes a range.
const RANGE: &str = "range=[0,";
const CHECKSUM_CHARS: usize = 8;
/// Each may take some derivations, and a wallet has five.
const MAX_DESCRIPTORS: usize = 50;
const MAX_KEY_CHARS: usize = 250;

/// What a wallet's descriptors say.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PublicKeys {
    pub branches: [Xpub; 5],
    /// Those of the base coin and of the tokens.
    pub accounts: Option<[Xpub; 2]>,
    pub master: Option<Fingerprint>,
    /// How many keys each deposit chain has.
    pub deposits: u32,
}

/// The descriptors of the rings, and of any deposit chains with their range. Some wallets put `/0/*` under whatever key they are given, so
/// that is the account's where it is known.
pub(crate) fn write_descriptors(keys: PublicKeys, coin_type: u32) -> Vec<String> {
    let write = |branch: Branch| {
        let path = branch.path(coin_type);
        let origin = |depth| keys.master.map(|master| (master, path[..depth].into()));
        match keys
            .accounts
            .map(|accounts| accounts[usize::from(!branch.is_coin() || branch.is_deposit())])
        {
            Some(account) => taproot(origin(3), &format!("{account}/{}", path[3])),
            None => taproot(origin(4), &keys.branches[branch as usize].to_string()),
        }
    };
    let deposits = keys.deposits.checked_sub(1).into_iter().flat_map(|last| {
        Branch::DEPOSITS.map(|branch| format!("{} {RANGE}{last}]", write(branch)))
    });
    Branch::RINGS.map(write).into_iter().chain(deposits).collect()
}

/// The taproot keys under `branch`. A signer finds its private key by the `origin`.
fn taproot(origin: Option<KeySource>, branch: &str) -> String {
    let origin = origin.map_or_else(String::new, |(master, path)| {
        // Hardened steps end in `h`, which needs no quoting in a shell.
        let steps: String = path.into_iter().map(|step| format!("/{step:#}")).collect();
        format!("[{master}{steps}]")
    });
    let text = format!("tr({origin}{branch}/*)");
    // Bitcoin Core imports no descriptor without its checksum.
    format!("{text}#{}", checksum(&text).expect("Base58 is within the descriptors' alphabet"))
}

fn checksum(text: &str) -> Option<String> {
    let mut engine = Engine::new();
    engine.input(text).ok().map(|()| engine.checksum())
}

/// One chain of keys, where its descriptor says that it comes from, and the key that this gives.
type Chain = (Xpub, Option<KeySource>, Xpub);

/// The five branches in a text, in any order and among any notes, and their master key if they name it.
/// Fewer would give a wrong balance, so they are refused.
pub(crate) fn read_descriptors(text: &str, coin_type: u32) -> Result<PublicKeys, String> {
    // Editors curl apostrophes, and some JSON writers escape slashes.
    // A note's `#` would follow the last descriptor once the lines are joined.
    let text = unwrapped(&text.replace("# ", "")).replace('’', "'").replace("\\/", "/");
    let (mut chains, mut deposit_chains, mut deposits) = (Vec::new(), Vec::new(), 0);
    for (rest, number) in text.split("tr(").skip(1).zip(1..) {
        if number > MAX_DESCRIPTORS {
            return Err(format!("there are over {MAX_DESCRIPTORS}, and a wallet has five"));
        }
        let flawed = |flaw| format!("descriptor {number} {flaw}");
        let steps = Branch::DEPOSITS.map(|branch| branch.path(coin_type)[3]);
        for chain in chains_in(rest).map_err(flawed)? {
            if steps.contains(&chain.0.child_number) {
                deposits = deposits.max(size_after(rest).map_err(flawed)?);
                deposit_chains.push(chain.0);
            } else {
                chains.push(chain);
            }
        }
    }
    if chains.is_empty() && deposits == 0 {
        return Err(
            "none starts with `tr(`; `kestrel wallet descriptors` prints a wallet's five".into()
        );
    }
    // Only the tokens' account has a third chain, which tells the accounts apart where no origin does.
    let offers =
        chains.iter().find(|(key, ..)| key.child_number == Branch::Offer.path(coin_type)[3]);
    let mut found = [None; 5];
    for (key, origin, _) in &chains {
        let fits = |branch: &Branch| match origin {
            Some((_, path)) => *path == branch.path(coin_type),
            None => {
                let is_token =
                    offers.is_some_and(|it| it.0.parent_fingerprint == key.parent_fingerprint);
                key.child_number == branch.path(coin_type)[3] && is_token != branch.is_coin()
            }
        };
        let branch =
            Branch::RINGS.into_iter().find(fits).filter(|_| key.network == network_kind(coin_type));
        let branch =
            branch.ok_or("one is for another base chain, or for keys that Kestrel does not use")?;
        if found[branch as usize].replace(*key).is_some_and(|other| other != *key) {
            return Err(MIXED.into());
        }
    }
    let account =
        |branch| chains.iter().find(|it| it.0 == branch && it.2.depth == 3).map(|it| it.2);
    // Other software exports only two chains of an account.
    let step = Branch::Offer.path(coin_type)[3];
    let [.., token, _, offer] = &mut found;
    *offer = offer.or_else(|| account((*token)?)?.ckd_pub(&SECP, step).ok());
    let missing = NAMES.into_iter().zip(found).filter(|(_, key)| key.is_none());
    let missing = Vec::from_iter(missing.map(|(name, _)| name)).join(", ");
    let [Some(coin), Some(coin_change), Some(token), Some(token_change), Some(offer)] = found
    else {
        return Err(format!("an exact balance takes all five, and these are missing: {missing}"));
    };
    let mut masters = chains.iter().filter_map(|(_, origin, _)| Some(origin.as_ref()?.0));
    let master = masters.next();
    let siblings = [(coin, coin_change), (token, token_change), (token, offer)];
    if masters.any(|other| Some(other) != master)
        || siblings.iter().any(|(one, other)| one.parent_fingerprint != other.parent_fingerprint)
    {
        return Err(MIXED.into());
    }
    let accounts = account(coin).zip(account(token)).map(Into::into);
    let is_own = |key: &Xpub| {
        account(token).and_then(|it| it.ckd_pub(&SECP, key.child_number).ok()) == Some(*key)
    };
    if !deposit_chains.iter().all(is_own) {
        return Err(MIXED.into());
    }
    let branches = [coin, coin_change, token, token_change, offer];
    Ok(PublicKeys { branches, accounts, master, deposits })
}

/// The number of keys in the range that follows a deposit chain's descriptor.
fn size_after(text: &str) -> Result<u32, &'static str> {
    let last = text.split_once(RANGE).and_then(|(_, rest)| rest.split_once(']')?.0.parse().ok());
    let last = last.filter(|last| (0..MAX_DEPOSIT_ADDRESSES).contains(last));
    Ok(1 + last.ok_or("is of deposit addresses, and lacks the range that was printed after it")?)
}

const MIXED: &str = "they are of more than one wallet";
const NAMES: [&str; 5] = ["base coin", "base-coin change", "tokens", "token change", "offers"];

/// Reads what follows `tr(`. Other software writes an account's key with `/0/*` or `/<0;1>/*` after it.
fn chains_in(text: &str) -> Result<Vec<Chain>, &'static str> {
    const MISTYPED: &str = "is mistyped or cut short";
    let (key, after) =
        text.split_once(')').filter(|(key, _)| key.len() <= MAX_KEY_CHARS).ok_or(MISTYPED)?;
    if key.rsplit(']').next().is_some_and(|key| key.get(1..4) == Some("prv")) {
        return Err("holds a private key, which should never reach a watching node");
    }
    let sum = checksum(&format!("tr({key})")).ok_or(MISTYPED)?;
    let given = after.strip_prefix('#').and_then(|given| given.get(..CHECKSUM_CHARS));
    let is_checksum =
        |text: &&str| text.chars().all(|c| !c.is_uppercase() && Fe32::from_char(c).is_ok());
    if given.filter(is_checksum).is_some_and(|given| given != sum) {
        return Err("does not match its checksum, so it is mistyped or cut short");
    }
    let chain = |key| match key {
        DescriptorPublicKey::XPub(key) if key.wildcard == Wildcard::Unhardened => {
            let steps = key.derivation_path;
            let origin = key.origin.map(|(master, path)| (master, path.extend(&steps)));
            (usize::from(key.xkey.depth) + steps.len() == 4).then_some(())?;
            Some((key.xkey.derive_pub(&SECP, &steps).ok()?, origin, key.xkey))
        }
        _ => None,
    };
    let keys = key.parse::<DescriptorPublicKey>().map_err(|_| MISTYPED)?.into_single_keys();
    keys.into_iter()
        .map(|key| chain(key).ok_or("is not a BIP86 chain of keys that ends in `/*`"))
        .collect()
}

#[cfg(test)]
mod tests {
    use bitcoin::bip32::{DerivationPath, Xpriv};

    use super::*;
    use crate::{Seed, Signer};

    fn wallet(number: u8) -> PublicKeys {
        Signer::new(&Seed::from_entropy([number; 16]), 1).public_keys()
    }

    fn lines(number: u8) -> Vec<String> {
        write_descriptors(wallet(number), 1)
    }

    fn account(number: u32) -> Xpriv {
        let master = Xpriv::new_master(network_kind(1), &*Seed::from_entropy([1; 16]).bytes());
        let path: DerivationPath = format!("86'/1'/{number}'").parse().unwrap();
        master.unwrap().derive_priv(&SECP, &path).unwrap()
    }

    #[test]
    fn the_checksum_is_that_of_bip380() {
        assert_eq!(checksum("raw(deadbeef)").unwrap(), "89f8spxm");
    }

    #[test]
    fn descriptors_are_read_as_people_keep_them() {
        let (lines, keys) = (lines(1), wallet(1));
        let letters = Vec::from_iter(lines.join(" ").chars());
        let mailed = letters.chunks(70).map(|line| format!("> {}\r\n", String::from_iter(line)));
        let by_account = [(0, "<0;1>"), (4_936_532, "<0;1;2>")].map(|(number, chains)| {
            let key = Xpub::from_priv(&SECP, &account(number));
            format!("tr([{}/86’/1'/{number}']{key}/{chains}/*)", keys.master.unwrap())
        });
        for text in [
            serde_json::json!({ "descriptors": lines }).to_string().replace('/', "\\/"),
            lines.iter().rev().map(|line| format!("\u{feff}Savings: {line}\r")).collect(),
            lines.concat().repeat(2),
            mailed.collect(),
            by_account.join("\n"),
            by_account.join("\n").replace(";2>", ">"),
            by_account.join("\n# payments\n") + "\n#Tokens and offers",
        ] {
            assert_eq!(read_descriptors(&text, 1), Ok(keys), "{text}");
        }
        let desk = PublicKeys { deposits: 100_000, ..keys };
        assert_eq!(read_descriptors(&write_descriptors(desk, 1).join("\n7. "), 1), Ok(desk));
        for (accounts, master) in [(None, keys.master), (keys.accounts, None), (None, None)] {
            let keys = PublicKeys { accounts, master, ..keys };
            assert_eq!(
                read_descriptors(
                    &String::from_iter(write_descriptors(keys, 1).into_iter().rev()),
                    1
                ),
                Ok(keys)
            );
        }
    }

    #[test]
    fn a_set_that_would_give_a_wrong_balance_is_refused_with_the_cause() {
        let (own, other) = (lines(1), lines(2));
        let by_chain = write_descriptors(PublicKeys { accounts: None, ..wallet(1) }, 1);
        let desk = |number| write_descriptors(PublicKeys { deposits: 9, ..wallet(number) }, 1);
        for (text, coin_type, cause) in [
            (desk(1).concat().replace("8]", "8"), 1, "descriptor 6 is of deposit addresses"),
            (desk(1).concat().replace("8]", "200000]"), 1, "lacks the range"),
            (own.concat() + &desk(2)[6], 1, "more than one wallet"),
            (by_chain[..4].concat(), 1, "missing: offers"),
            (own[..2].concat(), 1, "missing: tokens, token change, offers"),
            (own[..2].concat() + &other[2..].concat(), 1, "more than one wallet"),
            (own.concat() + &other[0], 1, "more than one wallet"),
            (own.concat(), 2, "another base chain"),
            (own.concat().replacen("/1/*", "/0/*", 1), 1, "descriptor 2 does not match"),
            (own[0][..60].into(), 1, "cut short"),
            (format!("tr({}/0/*)", account(0)), 1, "private key"),
            (own.concat().repeat(11), 1, "over 50"),
            ("legal winner".into(), 1, "none starts"),
        ] {
            let refusal = read_descriptors(&text, coin_type).unwrap_err();
            assert!(refusal.contains(cause) && !refusal.contains("prv"), "{cause}: {refusal}");
        }
    }
}
