//! The wallet as a whole: its keys, its lock, its backup and its addresses.

use bitcoin::ScriptBuf;
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zeroize::Zeroizing;

use super::{Block, Texts};

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Create {
    /// Encrypts the seed. The empty string leaves it unencrypted.
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
    /// Memory for Argon2id, from 8 to 1,024. The default is 64.
    pub kdf_memory_mib: Option<u32>,
    /// How long a wallet with a passphrase stays unlocked. The default is 900, and 0 locks it at once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlock_seconds: Option<u32>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Created {
    /// The BIP39 seed.
    #[schema(value_type = String)]
    pub words: Zeroizing<String>,
    /// The words alone give another wallet: a restore also needs the BIP39 extension. Say so
    /// wherever the words are shown.
    #[serde(default)]
    pub has_extension: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reveal {
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangePassphrase {
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
    /// The empty string leaves the seed unencrypted.
    #[schema(value_type = String)]
    pub new_passphrase: Zeroizing<String>,
    /// Memory for Argon2id. The default is what the wallet has, or else 64.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kdf_memory_mib: Option<u32>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Watch {
    /// The five `descriptors` of `GET /v1/wallet`, in any order.
    pub descriptors: Texts,
}

/// Give `words` or `backup`.
#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    #[schema(value_type = Option<String>)]
    pub words: Option<Zeroizing<String>>,
    /// The BIP39 passphrase, for words that were made with one.
    #[schema(value_type = Option<String>)]
    pub extension: Option<Zeroizing<String>>,
    /// The text of a backup file.
    pub backup: Option<String>,
    /// With words, a new passphrase; with a backup, the one that it was made under.
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
    pub kdf_memory_mib: Option<u32>,
    /// How long a wallet with a passphrase stays unlocked. The default is 900, and 0 locks it at once.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlock_seconds: Option<u32>,
    /// Take the place of a wallet whose restore from words found nothing. That one is kept as a
    /// backup file in the data folder.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replace: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Backup {
    /// Save this as a text file. It is encrypted whole under the wallet's passphrase, if there is one.
    pub backup: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Unlock {
    #[schema(value_type = String)]
    pub passphrase: Zeroizing<String>,
    /// Lock again after this long. Without it, the wallet stays unlocked until the node stops.
    pub seconds: Option<u32>,
    /// A random number, by which a program unlocks the wallet for itself and disturbs no other.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holder: Option<u64>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Lock {
    /// End only this holder's unlocking. The wallet locks if there is no other.
    pub holder: Option<u64>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rescan {
    /// The first block to search. The default is the token's genesis.
    pub from_height: Option<u32>,
    /// How many more keys to try on each chain, for payments outside `descriptor_range`. At most 50,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub more_keys: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Info {
    /// The node has only the wallet's descriptors, and so can sign nothing itself.
    #[serde(default)]
    pub watch_only: bool,
    pub encrypted: bool,
    pub locked: bool,
    /// When the wallet locks itself, in Unix seconds. Null if it is locked, or has no such timer.
    pub locks_at: Option<u64>,
    /// It is unlocked only for holders, such as a command at work, or for swaps under way, and so may lock at any moment.
    #[serde(default)]
    pub held: bool,
    /// False until the owner is known to have the seed's words. Remind them until then.
    #[serde(default)]
    pub words_backed_up: bool,
    /// Its words have a BIP39 extension. A wallet that an older release wrote says so once it has been unlocked.
    #[serde(default)]
    pub has_extension: bool,
    /// Whether it came from words, and was not made new.
    #[serde(default)]
    pub restored: bool,
    /// Why the wallet may have another copy. While this is set, it refuses new bare idempotency keys.
    pub other_copy: Option<String>,
    /// Whether it takes new idempotency keys that are not a preview's. `POST /v1/wallet/only-copy` allows that.
    #[serde(default)]
    pub takes_bare_keys: bool,
    /// The newest block that the wallet has followed.
    #[schema(value_type = Option<Block>)]
    pub block: Option<BlockId>,
    /// The height up to which blocks have been searched.
    pub scanned: u32,
    /// Where a restore or rescan began, while it is under way.
    pub rescanning_from: Option<u32>,
    /// What a restore could not find out.
    pub gaps: Vec<String>,
    /// The items of the open offers from before 0.5.0, which hold no fee for their cancellation. Offer to remake them.
    #[serde(default)]
    pub offers_without_reserve: Vec<u64>,
    /// The items that are `stuck`. Each says how to mend it.
    #[serde(default)]
    pub stuck: Vec<u64>,
    /// The rate that orders pay unless they name one, in base units for a virtual byte.
    pub fee_rate: f64,
    /// Watch-only descriptors: coin, coin change, tokens, token change and offers.
    pub descriptors: Vec<String>,
    /// The descriptors have an earlier release's form, which some wallets misread. The first unlock renews them.
    #[serde(default)]
    pub old_descriptors: bool,
    /// How many customers the deposit addresses are for. Unless that is 0, their two descriptors follow the five.
    #[serde(default)]
    pub deposit_addresses: u32,
    /// The first and the last index of each of the five descriptors that the wallet uses. Hand out no others.
    #[serde(default)]
    pub descriptor_range: [u32; 2],
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Receive {
    /// Give addresses for one payer, which nobody has had or will get. Otherwise the usual ones are given.
    #[serde(default)]
    pub fresh: bool,
    /// Give the addresses at this index, from 1 to 499, for one payer. A repeat gives the same ones.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u32>,
    /// Apply the request to this kind alone, so that the other is not used up by addresses that nobody pays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub only: Option<AddressKind>,
    /// Labels the payer's addresses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// No other copy of the wallet has given out an address at this index or above. A restored or
    /// copied wallet needs it once. The wallet also skips all that it knows to have been used.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resume_from: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AddressKind {
    Token,
    Coin,
}

impl AddressKind {
    pub fn asset(self) -> crate::base::Asset {
        match self {
            Self::Token => crate::base::Asset::TOKEN,
            Self::Coin => crate::base::Asset::COIN,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Token => "KST",
            Self::Coin => "base-coin",
        }
    }
}

/// The kind that `only` does not name is the usual address if one is out and unpaid, and is otherwise empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Addresses {
    pub token_address: String,
    pub coin_address: String,
    #[schema(value_type = String)]
    pub token_script: ScriptBuf,
    #[schema(value_type = String)]
    pub coin_script: ScriptBuf,
    /// The token address's place on its chain. Keep it with an invoice, to know where to resume.
    pub token_index: Option<u32>,
    pub coin_index: Option<u32>,
    /// This token address has been paid before. A `fresh` one never has.
    #[serde(default)]
    pub token_reused: bool,
    /// The same for the base-coin address.
    #[serde(default)]
    pub coin_reused: bool,
}
