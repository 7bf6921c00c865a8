//! What the book holds. Each listing stands on one ledger entry, which is what makes it scarce. A
//! maker with no tokens may use an output of base coin instead.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::time::Duration;

use bitcoin::OutPoint;
use bitcoin::hashes::Hash;
use kestrel_ledger::{Owner, SpendProof, Tokens};
use kestrel_wallet::limits::MAX_QUOTES;
use kestrel_wallet::{Ledger, Network, Offer, Quote, Voucher, Wallet};
use serde::{Deserialize, Serialize};

use crate::TakenNote;
use crate::limits::{
    MAX_LISTING_BYTES, MAX_ROUTES, OFFER_BLOCKS, RENEWAL_BLOCKS, SHEET_BLOCKS, SHUN_BLOCKS,
    SLACK_BLOCKS, SLOT_BYTES,
};
use crate::message::{Slot, encode};

/// The start of the hash of a listing's bytes, or of a swap's proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id(pub [u8; 12]);

impl Id {
    pub fn of(item: &impl Serialize) -> Self {
        Self::of_bytes(&encode(item))
    }

    fn of_bytes(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes().first_chunk().expect("32 bytes"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listing {
    /// Nobody signs `until`: the offer itself never expires, so whoever has it may list it.
    Offer {
        offer: Offer,
        until: u32,
    },
    Sheet(Box<Sheet>),
    /// The entry's output was spent as plain coin, which the ledger does not show.
    Spent {
        outpoint: OutPoint,
        proof: Box<SpendProof>,
    },
    /// It stands on its provider's place in the roster, and not on an entry.
    Taken(Box<TakenNote>),
}

/// One maker's live quotes, signed by the owner of an output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    pub stall: Stall,
    /// The last height at which it is listed.
    pub until: u32,
    /// A higher one replaces it.
    pub serial: u64,
    pub voucher: Voucher,
}

/// What a maker offers, and where.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// Requests are encrypted to this X25519 key.
    pub key: [u8; 32],
    pub routes: Vec<Route>,
    pub quotes: Vec<Quote>,
}

/// The start of a stall's key. It names a maker on any stake, until its node restarts.
pub(crate) type MakerId = [u8; 8];

/// A node that passes requests on to the maker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub host: Host,
    pub slot: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Host {
    /// The start of its key, which unlike its place is the same in every roster.
    Provider([u8; 8]),
    Relay(SocketAddr),
}

impl Host {
    pub fn provider(key: &[u8; 32]) -> Self {
        Self::Provider(*key.first_chunk().expect("32 bytes"))
    }
}

/// What makes a listing scarce.
pub(crate) struct Backing {
    pub tokens: Tokens,
    /// Whose ledger entry that is, if it is one.
    pub owner: Option<Owner>,
}

/// Why a listing is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// It may be good on the sender's chain.
    Stale,
    /// No honest node would have sent it.
    Forged,
}

impl Stall {
    /// Whether a `later` one differs only in the time that has `passed`.
    pub fn is_like(&self, later: &Self, passed: Duration) -> bool {
        let is_like = |(old, new): (&Quote, &Quote)| {
            // Both were rounded to whole seconds, twice.
            (u64::from(new.seconds) + passed.as_secs()).abs_diff(old.seconds.into()) <= 3
                && *old == Quote { seconds: old.seconds, ..*new }
        };
        (self.key, &self.routes, self.quotes.len())
            == (later.key, &later.routes, later.quotes.len())
            && self.quotes.iter().zip(&later.quotes).all(is_like)
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.routes.len() <= MAX_ROUTES
            && self.quotes.len() <= MAX_QUOTES
            && self.quotes.iter().all(Quote::is_sound)
    }

    pub(crate) fn maker(&self) -> MakerId {
        *self.key.first_chunk().expect("32 bytes")
    }

    pub fn quote(&self, id: u64) -> Option<&Quote> {
        self.quotes.iter().find(|quote| quote.id == id)
    }
}

impl Sheet {
    /// None if the wallet is locked, or the entry is not its own.
    pub fn sign(
        wallet: &Wallet,
        stake: OutPoint,
        stall: Stall,
        height: u32,
        serial: u64,
    ) -> Option<Self> {
        let until = height + SHEET_BLOCKS;
        let voucher = wallet.vouch(stake, &encode(&(&stall, until, serial)))?;
        Some(Self { stall, until, serial, voucher })
    }

    fn is_sound(&self, owner: &Owner, network: &Network) -> bool {
        let Self { stall, until, serial, voucher } = self;
        stall.is_sound() && voucher.is_by(owner, network, &encode(&(stall, until, serial)))
    }
}

impl Listing {
    /// An offer, listed for as long as is allowed at `height`.
    pub fn offer(offer: Offer, height: u32) -> Self {
        let latest = height + OFFER_BLOCKS + RENEWAL_BLOCKS;
        let until = latest - (latest - phase(&offer.outpoint)) % RENEWAL_BLOCKS;
        Self::Offer { offer, until }
    }

    pub fn outpoint(&self) -> OutPoint {
        match self {
            Self::Offer { offer, .. } => offer.outpoint,
            Self::Sheet(sheet) => sheet.voucher.outpoint,
            Self::Spent { outpoint, .. } => *outpoint,
            Self::Taken(note) => TakenNote::place_of(&note.provider),
        }
    }

    /// None unless it is a sheet with quotes.
    pub(crate) fn maker(&self) -> Option<MakerId> {
        let Self::Sheet(sheet) = self else { return None };
        (!sheet.stall.quotes.is_empty()).then(|| sheet.stall.maker())
    }

    /// Its id, and its length in bytes.
    pub(crate) fn measure(&self) -> (Id, usize) {
        let bytes = encode(self);
        (Id::of_bytes(&bytes), bytes.len())
    }

    /// The slots that it takes in a book.
    pub(crate) fn slots(&self) -> usize {
        self.measure().1.div_ceil(SLOT_BYTES)
    }

    pub fn id(&self) -> Id {
        self.measure().0
    }

    /// Of two listings for one entry, every node keeps the one that ranks higher, so books converge.
    /// Every price that was ever signed can be taken, and so the lowest one counts.
    pub(crate) fn rank(&self) -> impl Ord + use<> {
        match self {
            Self::Sheet(sheet) => (0, Reverse(0), sheet.serial),
            Self::Offer { offer, until } => (1, Reverse(offer.price), u64::from(*until)),
            Self::Spent { .. } => (2, Reverse(0), 0),
            Self::Taken(note) => (3, Reverse(0), note.serial),
        }
    }

    pub(crate) fn has_expired(&self, height: u32) -> bool {
        let (until, longest) = match self {
            Self::Offer { until, .. } => (*until, OFFER_BLOCKS + RENEWAL_BLOCKS),
            Self::Sheet(sheet) => (sheet.until, SHEET_BLOCKS),
            Self::Taken(note) => (note.until, SHUN_BLOCKS),
            // Anyone can list the offer again, so its proof lasts as long as the entry does.
            Self::Spent { .. } => return false,
        };
        !(height..=height + longest + SLACK_BLOCKS).contains(&until)
    }

    /// What it stands on, if the ledger's chain bears it out. This is the cheap check, and is repeated
    /// at each block.
    pub(crate) fn backing(&self, ledger: &dyn Ledger, roster: &[[u8; 32]]) -> Option<Backing> {
        let entry = match self {
            Self::Taken(note) => {
                let backing = Backing { tokens: Tokens(u64::MAX), owner: None };
                return roster.contains(&note.provider).then_some(backing);
            }
            Self::Sheet(sheet) => sheet.voucher.entry(ledger)?,
            _ => ledger.entry(&self.outpoint())?,
        };
        match self {
            Self::Offer { offer, .. } => offer.verify_entry(ledger).ok()?,
            Self::Sheet(_) | Self::Taken(_) => {}
            Self::Spent { outpoint, proof } => {
                let spender = proof.verify(ledger.merkle_root(proof.height)?)?;
                spender.inputs().find(|input| input.outpoint == *outpoint)?;
            }
        }
        Some(Backing { tokens: entry.amount, owner: Some(entry.owner) })
    }

    /// The costly check, whose result no block changes.
    pub(crate) fn verify(&self, owner: Option<&Owner>, network: &Network) -> Result<(), Flaw> {
        let is_sound = match self {
            Self::Offer { offer, until } => {
                until % RENEWAL_BLOCKS == phase(&offer.outpoint)
                    && offer.verify_signature(network).is_ok()
            }
            Self::Sheet(sheet) => owner.is_some_and(|owner| sheet.is_sound(owner, network)),
            Self::Taken(note) => note.is_signed(network),
            Self::Spent { .. } => true,
        };
        is_sound.then_some(()).ok_or(Flaw::Forged)
    }
}

/// The slots that a listing of this length takes. None if it is too long for the book.
pub(crate) fn slots(bytes: usize) -> Option<usize> {
    (bytes <= MAX_LISTING_BYTES).then(|| bytes.div_ceil(SLOT_BYTES))
}

/// Staggers the heights at which offers are extended.
fn phase(outpoint: &OutPoint) -> u32 {
    let last = outpoint.txid.as_byte_array().last_chunk().expect("32 bytes");
    u32::from_le_bytes(*last) % RENEWAL_BLOCKS
}
