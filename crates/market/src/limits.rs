//! Every limit and time-out of the market.

use std::time::Duration;

pub use kestrel_wallet::limits::USUAL_QUOTE_S;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// The book

/// The book's size. A listing takes one slot for each `SLOT_BYTES`, and a standing offer takes one.
pub const BOOK_SLOTS: usize = 16_384;
pub(crate) const SLOT_BYTES: usize = 256;
/// Enough for the proof of an ordinary spend, with its two branches and a large coinbase, and for the
/// longest sheet with its stake's proof.
pub(crate) const MAX_LISTING_BYTES: usize = 10_240;
/// How long a standing offer stays listed after its seller was last online: a week of 63 s blocks.
pub const OFFER_BLOCKS: u32 = 10_000;
/// An offer's listing is extended in steps of this many blocks, so that nobody can do so all the time.
pub const RENEWAL_BLOCKS: u32 = 1_000;
/// Offers that a provider holds until their openings are mined, and openings that it remembers.
pub(crate) const EXPECTED_OFFERS: usize = 4_096;
/// A seller's pause before each try to give a provider such an offer.
pub(crate) const HANDOVER_PAUSES: [Duration; 6] =
    [ms(50), ms(200), ms(500), ms(1_000), ms(3_000), ms(10_000)];
/// The most calls that a seller has open to one provider for that. A connection has room for 16.
pub const HANDOVER_CALLS: usize = 4;
/// A stopping node waits for so many tries, and for this long in all.
pub(crate) const HANDOVER_TRIES_AT_STOP: usize = 4;
pub const HANDOVER_TIME: Duration = ms(10_000);
/// How often an unmined swap is submitted again, to learn whether a rival has outbid it.
pub(crate) const RECHECK_INTERVAL: Duration = ms(30_000);
/// How often a maker whose wallet is still searching looks whether it can trade again.
pub(crate) const SEARCH_POLL: Duration = ms(1_000);
/// How long a sheet of live quotes stays listed. Its maker renews it half-way.
pub const SHEET_BLOCKS: u32 = 12;
/// How far a peer's chain may be ahead of this node's when it sets an expiry.
pub(crate) const SLACK_BLOCKS: u32 = 6;
/// How long a listing whose entry has left the ledger is kept, in case a reorganisation returns it.
pub(crate) const DORMANT_BLOCKS: u32 = 12;
/// How long orders wait for the new sheet of a maker whose stake a block has just spent.
pub(crate) const RESTAKE_TIME: Duration = ms(3_000);
/// The most such sheets that a node keeps on its peers' word alone.
pub(crate) const UNSTAKED_SHEETS: usize = 1_024;
/// How long a listing that could not be traded with is left out. Each further failure doubles it.
pub(crate) const SHUN_BLOCKS: u32 = 2;
/// The most blocks between two questions about an offer whose output providers call gone.
pub(crate) const LONGEST_VETTING_GAP: u32 = 64;
/// How long providers have to answer about the offers that a trader looks at.
pub const VETTING_TIMEOUT: Duration = ms(3_000);
/// How long a look at the book or a new bid waits for that, and the asks about which a bid asks.
pub const VETTING_WAIT: Duration = ms(250);
pub(crate) const VETTED_ROWS: usize = 50;
/// The least time between two of a provider's notes of taken offers. A long note is followed by so much for
/// each offer, which keeps a provider's notes to 1 KB a second.
pub const TAKEN_GAP: Duration = ms(2_000);
pub(crate) const TAKEN_OFFER_TIME: Duration = ms(4);
/// A note names the best so many, which fit in a listing.
pub(crate) const TAKEN_NOTE_OFFERS: usize = 2_500;
/// Notes go with the best rows if they name no more than this together.
pub(crate) const BEST_TAKEN_OFFERS: usize = 2_048;
/// A provider spends at most 4 Mbit/s on its best rows. Each answer counts with the connection that it comes on.
pub(crate) const BEST_BYTE_INTERVAL: Duration = Duration::from_micros(2);
pub(crate) const BEST_BURST_BYTES: u32 = 500_000;
pub(crate) const BEST_CALL_BYTES: u32 = 2_500;
/// Failures are forgotten this long after that.
pub(crate) const CLEAN_BLOCKS: u32 = 30;
/// A maker's new sheet is tried at once after up to this many failures. A stalled swap counts as more.
pub(crate) const FORGIVEN_FAILURES: u8 = 2;
/// How often in a row a maker may say that its listing is out of date, or that it is busy. Only
/// answers that are this far apart count.
pub(crate) const FORGIVEN_MISSES: u8 = 5;
pub(crate) const MISS_GAP: Duration = ms(2_000);
/// A node that is this late for a deadline of its own was paused, and blames no maker for the wait.
pub(crate) const PAUSED_AFTER: Duration = ms(1_000);
/// Relays through which a maker can be reached. Its sheet may name one of them in both IP versions.
pub(crate) const MAX_HOSTS: usize = 3;
pub const MAX_ROUTES: usize = MAX_HOSTS + 1;

// Spreading

/// The longest note that a node reads, and the size at which it stops adding listings to one.
pub const MAX_NOTE_BYTES: usize = 96_000;
pub(crate) const FULL_NOTE_BYTES: usize = MAX_NOTE_BYTES - 2 * MAX_LISTING_BYTES;
/// Ids in one announcement, and ids of one peer's that may wait to be asked for.
pub(crate) const HAVE_IDS: usize = 2_048;
pub(crate) const QUEUED_IDS: usize = 2 * HAVE_IDS;
/// Listings for which a leaf asks a carrier whether it has room.
pub(crate) const ROOM_CLAIMS: usize = 1_024;
/// Listings asked of one peer at once.
pub(crate) const WANT_IDS: usize = 256;
/// How long a peer has to answer that, or a comparison.
pub(crate) const TIMEOUT: Duration = ms(3_000);
/// A peer is asked for nothing for this long for each time in a row that it has failed to answer.
pub(crate) const REST: Duration = ms(2_000);
/// After this many, what it has announced is forgotten.
pub(crate) const MAX_SILENCES: u8 = 5;
/// Listings that are remembered as refused until the next block.
pub(crate) const REFUSED_IDS: usize = 2 * BOOK_SLOTS;
/// Each peer may give this many listings at once, and take as many, and then one in each interval.
/// So one peer costs at most 1% of a core and 50 KB/s.
pub(crate) const LISTING_BURST: u32 = 2 * BOOK_SLOTS as u32;
pub(crate) const LISTING_INTERVAL: Duration = ms(5);
/// News goes out a little slower than peers take it, largest stake first.
pub(crate) const NEWS_INTERVAL: Duration = ms(7);
/// The least time between two announcements to a carrier, to a leaf, and about one entry. In a quiet
/// market none of these delays anything.
pub(crate) const NEWS_GAP: Duration = ms(400);
pub(crate) const LEAF_NEWS_GAP: Duration = ms(1_000);
pub(crate) const ENTRY_GAP: Duration = ms(1_000);
/// A node's announcements to all its carriers: so many at once, and then one in each interval.
pub(crate) const NOTE_BURST: u32 = 64;
pub(crate) const NOTE_INTERVAL: Duration = ms(200);
/// How often a node with listings compares its book with one peer's.
pub const COMPARE_INTERVAL: Duration = ms(20_000);
/// A leaf then also names its own listings of up to this age to every carrier.
pub(crate) const RECENT: Duration = ms(90_000);
/// How often a summary is sent to a peer that does not answer.
pub(crate) const COMPARE_TRIES: u8 = 3;
/// Answering one costs about as much as sending this many listings.
pub(crate) const COMPARE_COST: u32 = 128;
/// Listings for each sum in a comparison.
pub(crate) const IDS_PER_SUM: usize = 32;
/// Peers that tell a leaf their news.
pub(crate) const WATCHED_PEERS: usize = 3;
/// The carriers that must have shown a part of the book before it counts as known. A node with
/// fewer than four needs most of them.
pub(crate) const QUORUM: usize = 3;
/// Carriers that are asked for their best rows at first, and how long they have before more are.
pub(crate) const BEST_ASKED: usize = QUORUM + 1;
pub(crate) const BEST_PATIENCE: Duration = ms(400);
/// The most that an answer has of each side.
pub const BEST_LISTINGS: usize = 64;
pub(crate) const BEST_BYTES: usize = FULL_NOTE_BYTES / 2;
/// How long those answers count.
pub const BEST_FRESH: Duration = ms(10_000);
/// A node that is further behind than this has been away, and has missed the news of the book.
pub(crate) const AWAY_BLOCKS: u32 = 16;
/// A leaf follows the book for this long after a trader last looked.
pub const BOOK_INTEREST: Duration = ms(900_000);
/// A node on standby follows it for this long after a peer's comparison, which is longer than a watch lasts.
pub const STANDBY_TIME: Duration = ms(120_000);
/// A node that still lacks the book asks one more neighbour on standby after so many turns.
pub(crate) const TURNS_PER_STANDBY: usize = 2;
/// The most paths that a node on standby names for one answer, and the most nodes in a path.
pub(crate) const MAX_PATHS: usize = 5;
pub(crate) const PATH_NODES: usize = 6;
/// How long a look waits for the rows that it needs.
pub(crate) const BOOK_LOAD_WAIT: Duration = ms(3_000);
/// How long the rest of the book waits for an order, if that has begun the node's interest in it.
pub(crate) const ORDER_HEAD_START: Duration = ms(2_000);

// Reaching a maker

/// How long a maker waits for a host before it asks another, and how long a sheet waits to name it beside others.
pub(crate) const LODGE_PATIENCE: Duration = ms(2_000);
pub(crate) const LODGE_GRACE: Duration = ms(300);
/// A maker tells its node at most this often that it needs a host.
pub(crate) const HOST_REMINDER: Duration = ms(10_000);
/// Takers' calls that a host has open with one maker, and how long each may take. The maker may
/// have to ask providers.
pub(crate) const CALLS_AT_MAKER: usize = 12;
pub const MAKER_TIMEOUT: Duration = ms(6_000);
/// Further calls that may wait at the host, and calls that may wait to be read at the maker.
pub(crate) const WAITING_CALLS: usize = 128;
/// How long a maker goes by its last test of whether providers answer.
pub(crate) const PROBE_GAP: Duration = ms(1_000);
/// Replies that a maker keeps for the copies of a request that its other hosts bring.
pub(crate) const REMEMBERED_REPLIES: usize = 256;

// Orders

/// How long a node that is catching up expects an order again that it has refused. The connections
/// that it opens for that last about as long.
pub(crate) const HEAD_START_TIME: Duration = ms(6_000);
/// An order starts no further swap after this long, or after passing over this many rows.
pub(crate) const ORDER_TIME: Duration = ms(15_000);
pub(crate) const MAX_SKIPPED: usize = 24;
/// A lost race gives an order that time anew, up to this long in all and this many times.
pub(crate) const RACING_TIME: Duration = ms(30_000);
pub const MAX_LOSSES: u8 = 64;
/// How long an order waits for the providers' verdict on a swap, before it takes the swap as made.
pub(crate) const VERDICT_TIME: Duration = ms(8_000);
/// An order whose maker has been silent for this long pings up to this many of the next best.
pub(crate) const ROLL_CALL_AFTER: Duration = ms(400);
pub(crate) const ROLL_CALL_MAKERS: usize = 12;
/// An order that has another row leaves a maker that has been silent for this long, and for this many
/// times as long as a provider takes to answer.
pub(crate) const OVERDUE_AFTER: Duration = ms(1_000);
pub(crate) const OVERDUE_ROUND_TRIPS: u32 = 4;
/// The rows in a provider's shortlist, and how long most providers have to give one.
pub const SHORTLIST_ROWS: usize = 32;
pub(crate) const SHORTLIST_TIMEOUT: Duration = ms(1_500);
/// The offers that a provider asks its full node about: the best, and those of the draw.
pub(crate) const LIKELY_ROWS: usize = 1 + DRAWN_ROWS;
pub(crate) const SHORTLIST_IDS: usize = SHORTLIST_ROWS + DRAWN_ROWS;
/// A provider has this much longer for the items that it has named than it took to name them.
pub(crate) const FETCH_PATIENCE: Duration = ms(200);
/// An order that knows none of the book asks again after this long, if too few have given one.
pub(crate) const SHORTLIST_PAUSE: Duration = ms(500);
/// While others are buying too, asks that differ by one part in this many count as tied.
pub const NEAR_TIE_PARTS: u64 = 1_000;
/// The crowd is the swaps that have taken offers in this time. A draw reaches one near tie further for
/// each step of its size, up to this many.
pub const CROWD_TIME: Duration = ms(4_000);
pub(crate) const CROWD_STEP: u32 = 16;
pub(crate) const CROWD_STEPS: u64 = 20;
/// The offers that a draw gives, and the most that it is made among.
pub(crate) const DRAWN_ROWS: usize = 4;
pub(crate) const DRAW_DEPTH: usize = 2_048;
/// The same with no crowd and no lost race. The buyer has so many with its peers' best rows, and so need
/// not fetch what it draws.
pub(crate) const CALM_DRAW_DEPTH: usize = BEST_LISTINGS * 3 / 4;
/// In a crowd, a shortlist ends after this many rows of a useful size. The drawn ones come on top.
pub(crate) const CROWDED_SHORTLIST_ROWS: usize = 6;
/// How long providers have to say whether coins are unspent, and to weigh ancestors that the first could not.
pub(crate) const UNSPENT_TIMEOUT: Duration = ms(3_000);
pub(crate) const UNSPENT_DOUBT: Duration = ms(1_000);
/// How long one that has answered, and seems to be behind, has to prove current. It is then asked again.
pub(crate) const CATCH_UP_TIME: Duration = ms(1_500);
/// How often to look whether it has. A statement causes no turn.
pub(crate) const CATCH_UP_POLL: Duration = ms(50);

// Live swaps

/// A taker's mean pauses while a maker says to wait, of which the last repeats, and how long it goes on.
pub(crate) const MAKER_WAITS: [Duration; 4] = [ms(100), ms(200), ms(300), ms(500)];
pub(crate) const SHARE_TIME: Duration = ms(12_000);
/// How often a taker sends a signed swap whose reply is lost.
pub(crate) const SETTLE_TRIES: u32 = 3;
/// How long a taker that has lost a maker's coins to a rival waits for providers to see that, and
/// the pause between its questions.
pub(crate) const RIVAL_TIME: Duration = ms(3_000);
pub(crate) const RIVAL_PAUSE: Duration = ms(500);
/// Versions of one swap that a taker signs, and changes of one maker's quotes that an order follows.
pub(crate) const MAX_VERSIONS: u32 = 8;
pub(crate) const MAX_CHANGES: usize = 12;
/// How often a taker asks again with another coin, if the maker calls the last one's chain full.
pub(crate) const MAX_COINS_TRIED: u8 = 3;
/// A live swap is cancelled once it has been stalled for both of these.
pub const STALLED_BLOCKS: u32 = 2;
pub const STALLED_TIME: Duration = ms(30_000);
/// For a refused swap, that wait begins this long after a reorganisation at the earliest.
pub const REFILL_BLOCKS: u32 = 12;
/// How long a maker stands by a share, and the part of that in which a taker still signs.
pub const FIRM_FOR: Duration = ms(10_000);
pub(crate) const SIGN_WITHIN: Duration = ms(7_000);
/// How long a taker waits to be synced, with the block that has brought the maker its tokens.
pub(crate) const BLOCK_WAIT: Duration = ms(4_000);
/// A share that can't shut out all slower takers waits until it can do so for this many.
pub(crate) const SURE_TIES: usize = 3;
/// How long a maker may then take over a proposal. It outlasts the wait for providers.
pub(crate) const SETTLE_TIME: Duration = ms(5_000);
/// A swap is over this long after its share was given. A wallet gives none this close to its lock.
pub const SWAP_TIME: Duration = FIRM_FOR.saturating_add(SETTLE_TIME);
/// A stopping node gives its last signed swap, and the withdrawal of its sheet, this long to get out.
pub(crate) const SEND_TIME: Duration = ms(2_000);
/// How long a share is kept from other takers without a hold, and when its bond is checked for one.
pub const COURTESY_FOR: Duration = ms(2_500);
pub const BOND_CHECK_AFTER: Duration = ms(1_000);
/// A maker answers this many requests at once, and then one in each interval.
pub(crate) const REQUEST_BURST: u32 = 200;
pub(crate) const REQUEST_INTERVAL: Duration = ms(8);
/// The percentage by which an order's prices may be worse than its preview's, unless told and at most.
pub(crate) const USUAL_TOLERANCE: f64 = 0.5;
pub(crate) const MAX_TOLERANCE: f64 = 10.0;
/// The sizes of row that an order tries to plan the rest of its swaps after.
pub(crate) const PLANNED_SIZES: usize = 128;
/// The rows that one choice looks at in search of a mix that finishes its order. That takes about a millisecond.
pub(crate) const PLANNING_STEPS: usize = 50_000;
/// Swaps that a market order may make.
pub const MAX_FILLS: usize = 8;
/// Swaps that a limit order makes before it replies. They form one chain, which must then wait for a block.
pub(crate) const MAX_LIMIT_FILLS: usize = 20;
/// The usual sizes of the two kinds of swap, for comparing rows with their fees.
pub(crate) const STANDING_VBYTES: u64 = 290;
pub(crate) const LIVE_VBYTES: u64 = 350;

// Prices

/// How many offers that have run out a seller asks providers about at once, and how long it leaves one
/// that they call taken.
pub(crate) const ENDING_CHECKS: usize = 4;
pub(crate) const ENDING_RETRY: Duration = ms(30_000);

/// A price that is this much worse than the median of this many latest swaps is likely a slip.
pub(crate) const ODD_PRICE_SHARE: f64 = 0.1;
/// A price that is worse by this factor is signed only if its owner has seen it. The least slip of a
/// unit or a digit is a factor of 2, and a market that has moved by less should stop no script.
pub(crate) const FAR_PRICE_FACTOR: f64 = 1.5;
pub const LATEST_SWAPS: usize = 25;
/// How long a preview waits for the other providers to name those, once most have.
pub(crate) const SWAPS_GRACE: Duration = ms(250);
/// The fee that a listing may give away by crossing is at no higher rate, since providers supply the estimate.
pub(crate) const CROSSING_FEE_KVB: u64 = 10_000;
/// How long an order waits for a search that an absence has left far behind.
pub const ORDER_SEARCH_WAIT: Duration = ms(20_000);
/// The same for a provider's new statement, should the node stay synced without one.
pub const HEARING_TIMEOUT: Duration = ms(30_000);
/// How long a new standing offer waits for the book, and the pause before it asks providers again.
pub(crate) const OFFER_BOOK_WAIT: Duration = ms(15_000);
pub(crate) const BOOK_RETRY: Duration = ms(1_000);
