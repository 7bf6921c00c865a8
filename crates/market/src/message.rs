//! What nodes say to each other about the market.

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;
use kestrel_wallet::{Bond, Offer, Quote, Share, Terms};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Draw, Id, Listing, prices};

const VERSION: u8 = 2;

/// One way, between peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// Asks for the ids where the books differ, and for all news from now on. With `back`, the
    /// sender also offers its own side.
    Compare {
        summary: Vec<u64>,
        back: bool,
    },
    /// No more news.
    Stop,
    /// New listings, which stand at the sender's `height`.
    Have {
        height: u32,
        ids: Vec<Id>,
    },
    Want(Vec<Id>),
    /// Answers a `Want` with those that are still held and fit in a note.
    Listings(Vec<Listing>),
    /// Answers a `Compare`. With `more`, another comparison would give other ids. Unless the sender
    /// `is_sure`, it is still fetching the book itself.
    Differences {
        height: u32,
        ids: Vec<Id>,
        more: bool,
        is_sure: bool,
    },
    GetBest,
    /// The listings with the best asks and bids. `cuts` has the rate of the best ask and of the best
    /// bid that were left out, if any were. A sender that is still fetching the book gives no `cuts`.
    Best {
        listings: Vec<Listing>,
        cuts: Option<[Option<Terms>; 2]>,
    },
    /// A leaf asks which of its own listings the book has no room for.
    AskRoom(Vec<Claim>),
    NoRoom(Vec<OutPoint>),
    /// A node on standby says on whose word its next `Differences`, or else its next `Best`, rests.
    Paths {
        is_whole: bool,
        paths: Vec<Vec<crate::Name>>,
    },
    /// Those paths make no quorum, so the node on standby should ask its own neighbours too.
    Further,
}

/// What a listing needs of the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub outpoint: OutPoint,
    /// Tokens for each slot.
    pub stake: u64,
    pub slots: u8,
}

/// Names a maker at one host. It is the hash of a secret, so no other peer can claim it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot([u8; 16]);

impl Slot {
    pub fn of(secret: &[u8; 32]) -> Self {
        Self(*blake3::derive_key("kestrel slot 1", secret).first_chunk().expect("32 bytes"))
    }
}

/// A question that gets one answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Maker to host: pass me what comes for this secret's slot.
    Lodge([u8; 32]),
    /// Taker to host, with an encrypted [`Request`]. The answer is the maker's.
    Forward(Slot, Vec<u8>),
    /// Host to maker. The answer is an encrypted [`Reply`].
    Deliver(Vec<u8>),
    /// Buyer to provider, with the most tokens that it wants. The answer is a [`Shortlist`].
    Shortlist(Tokens, Draw),
    /// Seller to provider: list this once its opening is mined. The answer is empty.
    Expect(Offer),
    /// Trader to provider, if no peer shows it the book. The answer is a [`Note::Best`].
    Best,
    /// Trader to provider, if it lacks the blocks below this height. The answer has the ids of the proofs of
    /// those of the latest swaps that are in them, or none if the provider knows of no swap and lacks blocks too.
    Swaps(u32),
    /// Trader to provider. The answer has the `SpendProof`s with these ids, as far as it still holds them.
    Proofs(Vec<Id>),
    /// The same for the [`Listing`]s that a shortlist has named.
    Listings(Vec<Id>),
    /// Trader to provider, about blocks that it lacks. The answer is a [`prices::Answer`].
    Candles(prices::Question),
}

/// The best asks that a buyer could take, without the offers that the provider has seen taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortlist {
    /// The listings of the best asks, and of the first offers in the buyer's draw.
    pub listings: Vec<Id>,
    /// The rate of the best such ask that was left out for lack of room.
    pub cut: Option<Terms>,
    /// Whether the provider has lately seen any offer taken.
    pub is_contested: bool,
    /// How many swaps it has seen take offers in the last few seconds.
    pub crowd: u32,
    /// The offers that its full node has just found unspent. It asks only about the likeliest choices.
    pub unspent: Vec<Id>,
}

/// A taker's secret name for one firm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub [u8; 32]);

impl Ticket {
    /// What a taker's bond signs, for the maker with this key.
    pub fn bond_text(&self, maker: &[u8; 32]) -> Vec<u8> {
        encode(&("bond", maker, self))
    }
}

/// Taker to maker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Asks for a firm share in a quote, on `terms` or better. They are as the maker sees them.
    Share { ticket: Ticket, quote: u64, terms: Terms, bond: Box<Bond> },
    /// The swap as a PSBT, with the taker's signatures and unconfirmed parents.
    Settle { ticket: Ticket, proposal: Vec<u8> },
    /// Asks only whether the maker is there.
    Ping,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// A share that the maker stands by for a few seconds.
    Firm(Box<Share>),
    /// The quote no longer allows those terms. This is how it stands now, or what has taken its place.
    Changed(Quote),
    /// The whole swap, in the base chain's encoding.
    Signed(Vec<u8>),
    Refused(Refusal),
    Pong,
}

/// It has no text, so that a maker gives away nothing about its wallet and can put nothing in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the maker is busy")]
    Wait,
    #[error("the maker no longer offers that")]
    Gone,
    #[error("the maker can't sign now")]
    Unable,
    #[error("the maker finds the swap unsound")]
    Unsound,
    #[error("the maker's promise has lapsed, or another taker got its coins first")]
    Lapsed,
    #[error("the swap would spend change from a chain of swaps that is full until the next block")]
    FullChain,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(VERSION, message)).expect("plain data always encodes")
}

/// None also for another version's message, which is no offence.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[VERSION])?).ok()
}
