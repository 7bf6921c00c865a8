//! The wallet's file: a list of writes, each a list of records. Replaying them gives the wallet.

use bitcoin::bip32::Xpub;
use bitcoin::{OutPoint, Transaction, Txid};
use kestrel_chain::BlockId;
use kestrel_ledger::SpendProof;
use kestrel_search::{Completeness, Findings, Position};
use serde::{Deserialize, Serialize};

use crate::api::{AddressKind, Kind, Purpose, State};
use crate::base::{Error, ProviderKey, Result};
use crate::facts::{HeldChange, Made, Moved};
use crate::intents::{Mandate, Negotiation, Offer, Part, Presigned, Role, Settings};
use crate::keys::{Branch, KeyId, OutputKey, Vault};
use crate::storage::read_version_1;

const VERSION: u8 = 2;

/// The first record. Add variants and fields to these types only at the end, or raise the version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Birth {
    pub network: [u8; 32],
    pub vault: Vault,
    pub public: [Xpub; 5],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Born(Box<Birth>),
    Derived {
        branch: Branch,
        keys: Vec<OutputKey>,
    },
    Issued(KeyId),
    /// A transaction that concerns the wallet. A later record for it only adds signatures.
    Transaction {
        tx: Transaction,
        made: Option<Made>,
    },
    Moved {
        txid: Txid,
        moved: Moved,
    },
    /// A fact that no reorganisation changes: this block holds this transaction. A later record
    /// for the two only adds the proof.
    Mined {
        block: BlockId,
        time: u32,
        txid: Txid,
        proof: Option<SpendProof>,
    },
    /// A block joined or left the chain that the node shows.
    Placed {
        block: BlockId,
        on_chain: bool,
    },
    Followed(Position),
    Opened {
        kind: Option<Kind>,
        time: u64,
        to: Option<String>,
    },
    Linked {
        id: u64,
        txid: Txid,
        role: Role,
    },
    Listed {
        id: u64,
        outpoint: OutPoint,
        offer: Option<Offer>,
    },
    Agreed {
        id: u64,
        negotiation: Negotiation,
    },
    Abandoned {
        id: u64,
    },
    Keyed {
        key: String,
        request: [u8; 16],
        id: u64,
    },
    Changed {
        id: u64,
        state: State,
        block: Option<BlockId>,
    },
    Reorganised {
        from: BlockId,
        to: BlockId,
    },
    /// Whether the ledger holds an offer's tokens, at the position that is saved with this.
    Stocked {
        id: u64,
        is_live: bool,
    },
    /// From here on the wallet keeps far keys.
    ReachedFar,
    /// The owner has the seed's words.
    WordsBackedUp,
    /// From here on the wallet hands out only the keys of its rings.
    Ringed,
    Reviewed(Findings),
    /// What looked like an offer has turned out to be a stranger's payment.
    Unlisted {
        id: u64,
    },
    /// The item sends all that could be spent, so a higher fee comes out of its amount.
    Swept {
        id: u64,
    },
    /// The master key's, for the key origins in PSBTs.
    Fingerprint(bitcoin::bip32::Fingerprint),
    /// A quote is new, or has been changed.
    Posted {
        quote: u64,
        settings: Settings,
    },
    Attached {
        id: u64,
        quote: u64,
        part: Part,
    },
    /// A quote has been withdrawn, or has expired.
    Withdrawn {
        quote: u64,
    },
    /// More of the other parties' unconfirmed transactions that this one rests on.
    Descended {
        txid: Txid,
        parents: Vec<Transaction>,
    },
    /// A block has paid the wallet this output of base coin.
    Proven {
        block: BlockId,
        outpoint: OutPoint,
        proof: SpendProof,
    },
    /// What was recorded of a transaction's effect may be wrong.
    Doubted {
        txid: Txid,
    },
    /// It goes with a position.
    Completed(Completeness),
    /// The seed has a BIP39 extension.
    Extended,
    /// Events count from just after this number, the earlier ones too.
    Renumbered {
        base: u64,
    },
    /// The providers that the next position speaks of.
    Enrolled(Vec<ProviderKey>),
    /// The wallet's entries at the block of the position that is saved with this.
    Held(HeldChange),
    /// A quote's item has become that of its last fill, at this time.
    Dated {
        id: u64,
        time: u64,
    },
    /// A cancellation of an offer, for if the one that was sent loses the coin for its fee.
    SignedAhead {
        id: u64,
        cancellation: Box<Presigned>,
    },
    /// The output on which the wallet's quotes are listed, if they are.
    Staked(Option<OutPoint>),
    /// The serial of the newest listing of the wallet's quotes.
    Serial(u64),
    /// Some blocks of the chain that the node had when it made the seed, the newest first.
    MadeOn(Vec<BlockId>),
    /// Providers' last verdict on a transaction that is no longer sent, and so gets no other.
    Answered {
        txid: Txid,
        refusal: Option<(kestrel_messages::Cause, String)>,
    },
    /// An earlier release gave out this key's address.
    HandedOut(KeyId),
    /// The blocks that were searched for too few keys are searched again.
    RingSearched,
    /// From here on a rescan searches for every key that the wallet knows.
    LookedFurther,
    /// The owner has declared, at this height, that every other copy of the wallet is gone.
    OnlyCopy {
        height: u32,
    },
    /// The file has been restored or copied.
    Copied,
    /// What a payment within the wallet was ordered for.
    Purposed {
        id: u64,
        purpose: Purpose,
        raises: Option<u64>,
    },
    /// The blocks that an earlier release had been shown. No figure depends on them.
    Read {
        passed: u32,
        unread: Option<std::ops::RangeInclusive<u32>>,
    },
    /// An item is a limit order, whose line begins at `root`.
    Ordered {
        order: u64,
        mandate: Mandate,
        root: OutPoint,
    },
    Joined {
        order: u64,
        part: u64,
    },
    /// A limit order signs no further swap or listing.
    Stopped {
        order: u64,
    },
    /// The cancellation that ends an offer at its lock time.
    Ending(Box<Presigned>),
    /// The first record of a watch-only wallet, in place of `Born`.
    Watched {
        network: [u8; 32],
        public: Box<[Xpub; 5]>,
    },
    /// An order waits for an outside signer, under the next number.
    Prepared(Box<crate::plans::Prepared>),
    /// That order is placed or discarded.
    Unprepared(u64),
    /// An empty label removes the one before it.
    Labelled {
        subject: crate::intents::Labelled,
        text: crate::intents::Text,
    },
    Batched(crate::intents::Batch),
    /// The amounts that are saved from here on rest on these releases.
    Releases(crate::facts::Releases),
    /// The work of the chain up to the tip of the position before this, with its lowest byte first.
    Weighed([u8; 32]),
    /// The owner has cancelled the order that this item is a part of.
    CalledOff {
        id: u64,
    },
    /// Who had an address before, as an imported file of labels says.
    EarlierPayers {
        script: bitcoin::ScriptBuf,
        payers: Vec<crate::intents::EarlierPayer>,
    },
    /// The keys of the base coin's account and of the tokens'.
    Accounts(Box<[Xpub; 2]>),
    /// The transaction descends from a coinbase of this block's height, and the block has another.
    Uprooted {
        txid: Txid,
        block: BlockId,
    },
    /// This many events have come so far, with this hash. The file no longer has them all.
    Logged {
        count: u64,
        hash: u64,
    },
    /// Another copy has placed the list that begins with this item under this key.
    ListKey {
        first: u64,
        key: String,
    },
    /// An item's transactions have turned out to be versions of another's, in this role.
    Merged {
        id: u64,
        into: u64,
        role: Role,
    },
    /// How far the search of the blocks before the genesis has come.
    SearchedOlder(kestrel_search::OlderFindings),
    /// A copy began to give out a ring's addresses, under an earlier release.
    TookOver {
        branch: Branch,
        next: Option<u64>,
        withheld: Vec<u32>,
    },
    /// Providers have accepted what they had refused. Unlike `Answered`, it tells the next run nothing more.
    RefusalEnded {
        txid: Txid,
    },
    /// An address has been given out.
    Gave {
        kind: AddressKind,
        index: u32,
        handout: crate::keys::Handout,
    },
    /// No other copy has given out an address from this index on.
    Resumed {
        kind: AddressKind,
        from: u32,
    },
    /// What takes the newest listing of the wallet's quotes off the book.
    Retractable(crate::intents::Retraction),
    /// The declaration before this also says that the disk is never copied or rolled back.
    BareKeysAllowed,
    /// The amounts that follow are a new ledger's, even if a withdrawn one gave the same.
    Replayed {
        txid: Txid,
    },
    /// The parts of the index that have been searched.
    Searched(kestrel_search::SearchedChange),
    /// A customer has been given the deposit addresses at an index, which the wallet may have chosen.
    GaveDeposit {
        index: u32,
        is_chosen: bool,
    },
    /// No other copy has given out a deposit address from this index on.
    ResumedDeposits {
        from: u32,
    },
    /// The live rest of a limit order was still open at its end.
    RanOut {
        order: u64,
    },
    /// Compactions have taken this many records of quotes out of the file so far.
    Compacted {
        dropped: u64,
    },
    /// The first record's seed has been put under another passphrase. It tells the newer of two such files.
    Resealed,
    /// How far the chain of the position that is saved with this is certified.
    Certified(Option<crate::facts::Certified>),
    /// It goes with the item's next event.
    Remarked {
        id: u64,
        remark: crate::intents::Remark,
    },
    /// The blocks that the node has stepped back from, and that no others have replaced.
    SetAside(Vec<BlockId>),
    /// A limit order was placed with a token that has these daily fees.
    Capped {
        order: u64,
        daily_fees: u64,
    },
    /// How far the chain of the position that is saved before this is sure.
    Sure(kestrel_search::Sure),
}

pub(crate) fn encode_write(records: &[Record]) -> Vec<u8> {
    postcard::to_stdvec(&(VERSION, records)).expect("plain data always encodes")
}

pub(crate) fn decode_write(write: &[u8]) -> Result<Vec<Record>> {
    let records = match write {
        [VERSION, records @ ..] => postcard::from_bytes(records).ok(),
        [1, records @ ..] => read_version_1(records).ok(),
        _ => None,
    };
    records.ok_or_else(newer)
}

/// Writes are checksummed where they are kept, so one that can't be read is not damaged.
fn newer() -> Error {
    Error::BadFile("a newer version wrote it: upgrade Kestrel".into())
}
