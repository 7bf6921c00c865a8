//! Every limit and time-out of the protocol.

use std::time::Duration;

pub use kestrel_poll::MAX_PROVIDERS;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

// Messages

/// The longest message. It fits a whole base block with its witnesses, and any evidence of a false proof.
pub const MAX_MESSAGE_BYTES: usize = 4_800_000;
/// Branches that one statement can dissent from.
pub const MAX_DISSENTS: usize = 4;
/// Headers in one `Headers`.
pub const MAX_HEADERS: usize = 2_000;
/// Headers in one `Tip`.
pub const MAX_TIP_HEADERS: usize = 16;
/// Blocks in one locator.
pub const MAX_LOCATOR: usize = 64;
/// Bundles longer than this go in parts, so that a new block never waits long behind one.
pub const PART_BYTES: usize = 160_000;
/// A host on a slow line makes shorter parts, but no more of them than this.
pub(crate) const MAX_PARTS: usize = 64;
pub const MAX_BUNDLE_BYTES: usize = kestrel_chain::MAX_WIRE_BYTES;
/// What the length prefix, TLS, TCP and IP add to a message, and to a long one, for pacing.
pub(crate) const FRAMING_BYTES: usize = 60;
pub(crate) const BYTES_PER_HEADER_BYTE: usize = 26;
/// A peer may send this many messages, headers and statements at once...
pub(crate) const MESSAGE_BURST: u32 = 4_000;
/// ...and one more in each of these.
pub(crate) const MESSAGE_INTERVAL: Duration = Duration::from_micros(500);
/// Unknown messages that are skipped on a connection which asks one question, and so has no rate.
pub(crate) const QUERY_SKIPS: u8 = 16;
/// A `Profile` counts as this many messages.
pub(crate) const PROFILE_COST: u32 = 200;
/// The same for a `Ping`.
pub(crate) const PING_COST: u32 = 10;
/// The same for a `GetPastHashes` or a `GetFalseProof`.
pub(crate) const DISPUTE_COST: u32 = 200;

// Shares

/// How often a budget of work or bytes is renewed.
pub(crate) const BUDGET_PERIOD: Duration = secs(1);
/// What greeting a visitor sends: the TCP and TLS handshakes, a `Welcome` and the close.
pub(crate) const VISIT_BYTES: u64 = 1_200;
/// What a greeting over QUIC sends beyond that, because its first flight is padded.
pub(crate) const QUIC_PADDING_BYTES: u64 = 1_200;
/// The handshakes' part of `VISIT_BYTES`, which the driver sends.
pub(crate) const HANDSHAKE_BYTES: u64 = 700;
/// The parts of a host's line that visits may take. It sheds the other callers.
pub(crate) const VISIT_UPLINK_PERCENT: u64 = 67;
pub(crate) const VISIT_DOWNLINK_PERCENT: u64 = 80;
/// A host takes its downlink to carry what its upload cap does. Unless it is a server that was given one, it
/// takes it to carry at least 100 Mbit/s.
pub(crate) const LEAST_DOWNLOAD_RATE: u64 = 12_500_000;
/// A provider is busy once its callers have sent more than this part of its downlink carries, by so long a burst.
/// It stays so for a while, since each change is a statement for the whole swarm.
pub(crate) const BUSY_PERCENT: u64 = 70;
pub(crate) const BUSY_BURST: Duration = secs(1);
pub const BUSY_FOR: Duration = secs(5);
/// How far visits may run ahead of their part of the line.
pub(crate) const VISIT_BURST: Duration = ms(200);
/// The bytes of a visitor's calls about its wallet that count as part of the visit.
pub(crate) const COUNTED_CALL_BYTES: u64 = 16_000;
/// A provider's history may flow at twice its upload cap, less this for each caller in a second, and
/// always at the least part. On 100 Mbit/s, it then begins to yield at 600 callers a second.
pub(crate) const HISTORY_YIELDED_PER_CALLER: u64 = 20_000;
pub(crate) const LEAST_HISTORY_PERCENT: u64 = 10;
/// It yields this much for each byte of the responder's, and so from a third of the line on.
pub(crate) const HISTORY_YIELDED_PER_REPLY_BYTE: u64 = 3;
/// What shedding a TCP caller sends, and the part of the upload cap that this may take after a first burst.
pub(crate) const REFUSAL_BYTES: u64 = 200;
pub(crate) const REFUSAL_UPLINK_PERCENT: u64 = 20;
pub(crate) const REFUSAL_BURST: u32 = 1_000;
/// A server's burst takes at most this long of that part, so it shrinks with a line below 100 Mbit/s.
pub(crate) const SERVERS_REFUSAL_BURST: Duration = ms(85);
/// How long a host then ignores callers. Those in its waiting room keep it busy meanwhile.
pub const SWAMPED_FOR: Duration = ms(200);
/// Handshakes that a host begins before it has caught up with its other work.
pub const ANSWERS_AT_ONCE: usize = 8;
/// A caller whose turn has not come in this time is shed.
pub const LONGEST_WAIT_AT_DOOR: Duration = secs(1);
/// Processor time in each second for visitors' messages and for checks that lead nowhere.
pub(crate) const EFFORT_PER_SECOND: Duration = ms(250);
/// What each piece of work counts for. The proof of work is scrypt's.
pub(crate) const MESSAGE_EFFORT: Duration = Duration::from_micros(10);
pub(crate) const SIGNATURE_EFFORT: Duration = Duration::from_micros(50);
pub(crate) const PROOF_OF_WORK_EFFORT: Duration = Duration::from_micros(250);
/// A full batch of headers, or a look for one on disk.
pub(crate) const HEADER_READ_EFFORT: Duration = ms(1);
/// Sending past hashes that are signed already. This keeps them to 40 Mbit/s in all.
pub(crate) const KEPT_ANSWER_EFFORT: Duration = Duration::from_micros(400);
/// The signed past hashes that a provider keeps, of up to 8 KB each.
pub(crate) const KEPT_ANSWERS: usize = 64;
/// One header in a monitor's report. This keeps them to 40 Mbit/s in all.
pub(crate) const REPORTED_HEADER_EFFORT: Duration = Duration::from_micros(4);

// Freshness

/// A provider signs at least this often.
pub const HEARTBEAT: Duration = secs(10);
/// A provider's full node is asked for its tip at least this often...
pub const SOURCE_POLL: Duration = secs(1);
/// ...and is taken to be down once it has not named it for this long.
pub(crate) const SOURCE_SILENCE: Duration = secs(8);
/// A provider that relays have not passed on for this long is asked directly.
pub const ASK_DIRECTLY: Duration = secs(15);
/// A provider not heard for this long counts for nothing.
pub const SILENCE: Duration = secs(45);
/// A node that has heard no provider at all for this long is unsynced. It has asked each by then.
pub(crate) const OUT_OF_TOUCH: Duration = secs(19);
/// A provider that is in reach usually answers a new visit in this time.
pub(crate) const ANSWER_TAKES: Duration = ms(1_500);
/// Dials that begin within this time are taken to meet the same network.
pub const SAME_INSTANT: Duration = ms(100);
/// A provider is taken to have been in reach throughout a silence of this length. No dial is repeated so soon.
pub(crate) const UNBROKEN_GAP: Duration = ms(200);
/// How often a node sends an `Echo` to a backer whose dial took longer than that.
pub(crate) const ECHO_INTERVAL: Duration = ms(50);
/// A poll closes after this time, and a provider that has not answered it is silent until it is heard again.
/// A node that has lacked the providers' block for as long is unsynced.
pub const ROUND_DEADLINE: Duration = secs(10);
/// How long a round stands still while the node's own network refuses new connections.
pub(crate) const LONGEST_BLOCKAGE: Duration = secs(30);
/// A round that has lasted this long tests the line. That leaves time to connect before the first visits time out.
pub(crate) const LAST_TEST_AFTER: Duration = DIAL_TIMEOUT.saturating_sub(ANSWER_TAKES);
/// For the nonces that it gets, a provider asks its full node for the tip this often at once...
pub(crate) const TIP_CHECK_BURST: u32 = 16;
/// ...and once more in each of these.
pub(crate) const TIP_CHECK_INTERVAL: Duration = ms(20);
/// What all callers together may send while their nonces wait for that.
pub(crate) const HELD_MESSAGE_BYTES: usize = 8_000_000;
/// How far a statement may run ahead of its provider's anchored clock.
pub(crate) const CLOCK_SLACK: Duration = secs(5);
/// With no new block for this many intervals, the providers may all be frozen.
pub const QUIET_INTERVALS: u32 = 13;
/// How far the time in a new header may be from the true time.
pub const MINER_CLOCK_SLACK: Duration = secs(60);
/// After a sleep this long, every connection is taken for dead.
pub(crate) const LONG_SLEEP: Duration = secs(60);
/// After a sleep of this length its peers may have hung up, so the node has known relays at hand.
pub(crate) const RECALL_AFTER: Duration = secs(15);
/// A new expiry alone is published only once it is this much later.
pub(crate) const EXPIRY_STEP: Duration = secs(5);

// Datagrams

/// The longest datagram, which passes any IPv6 path.
pub const DATAGRAM_BYTES: usize = 1_232;
/// A question is padded to this, so that a forged one gains little from its answer.
pub const QUESTION_BYTES: usize = 160;
pub(crate) const USUAL_ANSWER_BYTES: usize = 250;
/// The most headers in an answer. Each takes 49 bytes.
pub const ANSWER_HEADERS: usize = 8;
/// What UDP, IPv4 and Ethernet add.
pub(crate) const DATAGRAM_FRAMING_BYTES: usize = 66;
/// The part of the upload cap that the responder and visits share. Visits can always claim one part in so many.
pub(crate) const SHARED_UPLINK_PERCENT: u64 = 70;
pub(crate) const VISITS_CLAIM_PARTS: u64 = 3;
/// The responder's part of that for cookies.
pub(crate) const COOKIE_PERCENT: u32 = 5;
/// How far replies may run ahead of their part of the line.
pub(crate) const ANSWER_BURST: Duration = ms(20);
/// With this much of the line's time waiting to be answered, the responder is overloaded.
pub(crate) const LONGEST_BACKLOG: Duration = ms(100);
/// On a thin line it takes this many, since chance alone brings a few at once.
pub(crate) const LEAST_BACKLOG: usize = 12;
/// The questions that may wait for the full node, from proven addresses and from others: what the line answers in
/// this time, and no fewer than so many.
pub(crate) const QUESTION_PLACES_FOR: Duration = secs(1);
pub(crate) const LEAST_QUESTION_PLACES: usize = 32;
/// Under overload, one network group's proven addresses get one answer in this many.
pub(crate) const PROVEN_GROUP_PARTS: u32 = 32;
/// One group's unproven addresses get answers of so many questions' bytes at once, and one more in each interval.
pub const UNPROVEN_BURST: u32 = 128;
pub const UNPROVEN_INTERVAL: Duration = ms(32);
/// Groups share two to the power of this many allowances.
pub(crate) const GROUP_SLOT_BITS: u32 = 14;
/// A cookie lasts for one or two of these.
pub const COOKIE_EPOCH: Duration = secs(600);
/// After a first burst, a provider with a free place invites one asker in this time.
pub const INVITATION_INTERVAL: Duration = ms(250);
/// On a thin line it invites one in the time of so many answers, and the burst shrinks to match.
pub(crate) const ANSWERS_PER_INVITATION: u32 = 100;
pub(crate) const LEAST_INVITATION_BURST: u32 = 4;
/// A provider that lists too few relays says so to this many askers at once, and then to one in the time of so many
/// answers. On 100 Mbit/s, that is about as fast as it can call them back.
pub const CALLS_FOR_RELAYS_BURST: u32 = CALL_BACKS as u32;
pub const ANSWERS_PER_CALL_FOR_RELAYS: u32 = 30;
/// The responder tells the machine of its questions at most this often, and of so many registrations each time.
pub(crate) const TALLY_INTERVAL: Duration = ms(5);
pub(crate) const REGISTRATIONS_PER_TALLY: usize = 64;
pub(crate) const MOST_BRIEFED_REFERRALS: usize = 256;
/// A node repeats a question by these times. Each comes early by up to half the time since the one before.
pub const QUESTION_REPEATS: [Duration; 4] = [ms(500), secs(2), secs(6), ms(8_500)];
/// A node that arrives, and has had no reply in this time, dials so many providers.
pub const FIRST_DIALS_AFTER: Duration = ms(250);
pub const FIRST_DIALS: usize = 2;
/// A host that has not answered in this time is dialled.
pub const DIAL_AFTER: Duration = secs(1);
/// The same while most of the roster are silent. It is the longest wait that leaves a dial all its time in a round.
pub const MINORITY_DIAL_AFTER: Duration = ROUND_DEADLINE.saturating_sub(DIAL_TIMEOUT);
/// The same for a host that has sent a cookie.
pub const CROWDED_DIAL_AFTER: Duration = secs(8);
/// A large fleet's poll waits as long for a backer that it has heard within this time. That dial still comes no later
/// than a probe's would have.
pub(crate) const RECENT_BACKER: Duration = HEARTBEAT;
/// Answers to one question whose signatures a node checks.
pub(crate) const ANSWER_TRIES: u8 = 4;
/// A node opens so many sockets at once, and one more in each interval.
pub const SENDING_BURST: u32 = 32;
pub const SENDING_INTERVAL: Duration = ms(250);
/// The providers that a node asks to call it back.
pub const REGISTRARS: usize = 2;

// Monitors

/// A roster lists at most this many monitors.
pub const MAX_MONITORS: usize = 3;
/// A node counts monitors' time only if this many have answered.
pub const MONITORS_NEEDED: usize = 2;
/// A node asks the monitors once it has missed a provider, or seen it lag, for this long.
pub(crate) const ASK_MONITORS_AFTER: Duration = ms(400);
/// It asks once more after this long, when even an outage that began with its wake can be reported.
pub(crate) const ASK_MONITORS_AGAIN: Duration = ROUND_DEADLINE.saturating_add(SOUNDING_SLACK);
/// How often a monitor sends each provider a nonce.
pub const SOUNDING_INTERVAL: Duration = secs(2);
/// A provider may outlive its last sign by that interval, and by the next nonce's time on the way.
pub(crate) const SOUNDING_SLACK: Duration = secs(3);
/// A monitor doubts its own line unless most of the roster have answered within this time.
pub(crate) const LINE_SILENCE: Duration = secs(5);
/// How long a connection to or from a monitor may last. No round waits longer for a provider.
pub(crate) const QUERY_TIMEOUT: Duration = ROUND_DEADLINE.saturating_mul(2);
/// A provider that has signed nothing for this long, or heard no other, tells the monitors of its return.
pub(crate) const COMEBACK_GAP: Duration = HEARTBEAT.saturating_add(secs(1));
/// A monitor keeps this much of a provider's word on its version.
pub(crate) const MAX_VERSION_CHARS: usize = 40;

// Cross-check

/// Blocks that the shown state may trail the best chain by, and that one dissent can hold back.
pub const MAX_LAG: u32 = 2;
/// The dissents that a node keeps notes of, for each provider.
pub(crate) const NOTED_DISSENTS: usize = 64;
/// A node notes this many of the lowest blocks that a provider lacks of a branch...
pub(crate) const NOTED_LACKS: usize = 128;
/// ...and keeps this many of all branches together...
pub(crate) const KEPT_LACKS: usize = 4 * NOTED_LACKS;
/// ...and the provider's side of this many branches.
pub(crate) const KEPT_SIDES: usize = 8;
/// The most seconds that a roster may spread a fleet's polls over. That serves 870,000 nodes.
pub const MAX_POLL_WINDOW_S: u8 = 60;
/// The most that providers can ask for by themselves. That serves 200,000 with 60% of their answers.
pub const LONGEST_SIGNED_WINDOW_S: u8 = 13;
/// A provider's count of arrivals fades with this time constant, which is longer than most laptops stay open.
pub(crate) const ARRIVALS_FADE: Duration = secs(8 * 3_600);
/// A poll that has failed is repeated after a pause, which doubles up to this.
pub(crate) const LONGEST_POLL_PAUSE: Duration = secs(60);
/// A minority that dissents from a branch with this lead is no longer current.
pub const DECISIVE_LEAD: u32 = 6;
/// A provider is barred once its noes have kept a node unsynced for this many blocks...
pub const DEAD_BRANCH_BLOCKS: u32 = 100;
/// ...if the disputed branch gained over this many times the work that its own side did.
pub(crate) const DEAD_BRANCH_RATIO: u128 = 20;
/// Each of those blocks must cost the node a wait of its own of this length, so that a burst of blocks bars nobody.
pub const BLOCK_COUNTS_AFTER: Duration = secs(6);
/// How long a provider may be more than `MAX_LAG` from the best chain without dissenting.
pub const FAR_GRACE: Duration = secs(15);
/// How long a provider takes to hear of a branch, try it on its full node and dissent.
pub(crate) const DISSENT_TAKES: Duration = secs(4);
/// A statement that takes this long is late, and a round then stops leaving it to relays.
pub(crate) const LATE_AFTER: Duration = secs(3);
/// A provider whose replay takes this long signs its full node's tip without a ledger hash.
pub(crate) const REPLAY_TAKES: Duration = secs(2);
/// A provider's statement of a new block waits this long for its annex, and is then signed with the one before.
pub const ANNEX_TAKES: Duration = ms(150);
/// The roots of each provider that a node keeps. A relay fetches only what lies under one of those.
pub const KEPT_ROOTS: usize = 8;
/// A node ignores a root that is more blocks than this above its best header.
pub const MAX_ROOT_LEAD: u32 = 10_000_000;
/// The least and the most time between two questions to the monitors, while a wallet waits for a root.
pub(crate) const INQUIRY_PAUSES: (Duration, Duration) = (secs(12), secs(120));
/// A node that relies on their word against a root asks again after the first time, and forgets it after the second.
pub const INQUIRY_RENEWAL: Duration = secs(240);
/// How long two monitors' root waits for the third's.
pub const LAST_MONITOR_WAIT: Duration = secs(3);
/// The roots that a node keeps of each monitor.
pub const KEPT_MONITORS_ROOTS: usize = 4;
pub const UNPROVED_FOR: Duration = secs(600);
/// Blocks for which a false dissent is remembered, and for which a first bar lasts. Each further bar doubles it.
pub const CLEAN_RECORD_BLOCKS: u32 = 1_000;
/// A provider's further rejections are discounted after this many false ones in that many blocks. A
/// single one may be an operator's slip.
pub(crate) const FALSE_REJECTIONS: usize = 2;
/// The same for dissents from blocks that it only lacks.
pub(crate) const FALSE_LACKS: usize = 3;
/// Dissents that a node keeps for each provider and ground. The newest may be too young to judge.
pub(crate) const KEPT_DISSENTS: usize = FALSE_LACKS + MAX_LAG as usize;
/// How long a first blame lasts. Each further one doubles it.
pub const FIRST_BLAME: Duration = secs(60);
/// A provider that has been right for this long always counts again.
pub const LONGEST_BLAME: Duration = secs(600);
/// With no current provider left, blame lapses this soon, because one may have been repaired.
pub const PAROLE: Duration = secs(15);
/// A node that has waited this long for a block asks blamed providers for it too.
pub const STARVED_AFTER: Duration = secs(30);
/// Blocks between revalidations.
pub const REVALIDATE_BLOCKS: u32 = 100;
/// Applied blocks whose ledger hashes are kept for comparing.
pub(crate) const AUDITED_BLOCKS: usize = 16;
/// Statements of one provider that may wait for their block to be applied.
pub(crate) const WAITING_CLAIMS: usize = 8;
/// A provider's full node has this long to follow a heavier branch by itself.
pub(crate) const DOUBT_AFTER: Duration = secs(1);
/// It is then shown that branch, up to a lead of this many blocks.
pub(crate) const DOUBTED_BLOCKS: usize = 2 * DECISIVE_LEAD as usize;
/// A provider dissents from a heavier branch that its full node has not followed in this time.
pub const DISSENT_AFTER: Duration = secs(10);

/// Hashes in one `PastHashes`. Two such answers find a block among 65,000, and three among 16 million.
pub const PAST_HASHES: u32 = 256;
/// How long a dispute over blocks that the node has shown may run. The whole fleet may need the same
/// bundle from the providers in that time.
pub(crate) const DISPUTE_PATIENCE: Duration = secs(180);
/// The least time between two requests for the evidence of a false proof.
pub const EVIDENCE_GAP: Duration = secs(1);

// Headers and replay

/// Headers kept in memory below the ledger's tip. A deeper fork is found by landmarks.
pub(crate) const HEADERS_BEHIND: u32 = 2_016;
/// Blocks between landmarks. One `Headers` reaches from any landmark past the next.
pub(crate) const LANDMARK_BLOCKS: u32 = 1_024;
/// Two rounds with this many find a fork in a million blocks.
pub(crate) const LANDMARKS_PER_LOCATOR: usize = 48;
/// A branch from a landmark is kept while it has one part in this many of the applied chain's work.
pub(crate) const DEEP_BRANCH_SHARE: u32 = 16;
/// Headers fetched beyond the ledger's tip.
pub(crate) const HEADERS_AHEAD: u32 = 6_000;
/// When that many have waited this long for the ledger, the providers' other branches are weighed.
pub(crate) const PRESYNC_AFTER: Duration = secs(10);
/// Each batch of headers that is weighed and not kept adds this to the pause before that provider's next.
pub(crate) const PRESYNC_PAUSE_STEP: Duration = ms(500);
/// Branches kept beside those that providers have signed.
pub(crate) const UNSIGNED_BRANCHES: usize = 8;
/// Unknown blocks that one peer may have named.
pub(crate) const WANTED_PER_PEER: usize = 4;
/// A header that has not come in this time is not coming.
pub(crate) const HEADERS_TIMEOUT: Duration = secs(5);
/// The same for a provider's full node. The reply takes three calls, and one that took longer than
/// `SOURCE_SILENCE` would close the link anyway.
pub(crate) const SOURCE_HEADERS_TIMEOUT: Duration = SOURCE_SILENCE.saturating_mul(4);
/// After this much silence, the same thing is asked of another peer.
pub(crate) const HEDGE_AFTER: Duration = ms(400);
/// Ledger jobs queued at once. With `SHOWN_DEPTH` it stays within the views that a store keeps.
pub(crate) const QUEUED_APPLIES: usize = 8;
/// How far under the ledger's tip a newly shown block can be.
pub(crate) const SHOWN_DEPTH: u32 = 7;
pub(crate) const FAULT_RETRY: Duration = secs(2);
/// The least time between two reports of a catch-up's progress.
pub(crate) const PROGRESS_GAP: Duration = ms(200);
/// The time that a catch-up has left goes by its pace over this long, or up to twice as long.
pub(crate) const PACE_WINDOW: Duration = secs(15);

// Connections and calls

/// A dial that has hung for this long is given up, and may be tried again.
pub const DIAL_TIMEOUT: Duration = secs(8);
/// For the dial and the greeting together. Any less would hang up on answers that a round still awaits.
pub(crate) const GREETING_TIMEOUT: Duration = ROUND_DEADLINE;
/// How long a host keeps an idle visitor.
pub(crate) const VISITOR_IDLE: Duration = secs(10);
/// How long a visitor keeps a connection after its last request, in case another follows.
pub const VISIT_LINGER: Duration = secs(2);
/// The same during a catch-up, at whose end a wallet that has been paid asks the providers once more.
pub(crate) const CATCH_UP_LINGER: Duration = secs(8);
/// The same after a call to a provider's market. At 1,250 orders a second, that fills most of its places for visitors.
pub const PREVIEW_LINGER: Duration = secs(6);
pub(crate) const FIRST_RETRY: Duration = secs(1);
/// The longest wait before a provider is dialled again.
pub(crate) const LONGEST_RETRY: Duration = secs(30);
/// The same from then on, while most of the others are heard. With a round's 10 s for the answer, it must
/// stay within the 55 s in which a provider that returns is promised its say, whatever relays do.
pub(crate) const DOWN_RETRY: std::ops::Range<Duration> = secs(36)..secs(40);
/// The shortest of those waits after a probe by datagram, while another provider is heard.
pub(crate) const LEAST_PROBE_GAP: Duration = secs(16);
/// A fleet anchors a provider's new boot within the roster's poll window, but within these bounds. With a dial's
/// time, the longest must end before the provider's last word does.
pub const ANCHOR_WINDOW: std::ops::RangeInclusive<Duration> = ASK_JITTER..=secs(20);
/// A node may make this many dials to one provider that all fail. Each further one waits for its price, which
/// is this long for each provider in the roster, and never more than the highest.
pub const DIAL_BURST: u32 = 8;
pub const DIAL_PRICE_PER_PROVIDER: Duration = secs(1);
pub const HIGHEST_DIAL_PRICE: Duration = secs(14);
/// Each block that adds to the most work seen pays for this many, which is what its round needs.
pub const DIALS_PER_BLOCK: u32 = 2;
/// So many dials by TCP alone that are refused have the price of one that fails, and so have so many that are served.
pub const REFUSED_PER_DIAL: u32 = 4;
pub const SERVED_PER_DIAL: u32 = 32;
/// A node's turns to fall back on providers are at most this far apart, so that it can try 14 in well under two minutes.
pub const LONGEST_TURN_GAP: Duration = secs(7);
/// It needs none for this long after a start or a wake.
pub const FREE_AFTER_ARRIVAL: Duration = secs(5);
/// A node that has heard nobody for this long takes its own line for down. It then dials one provider
/// after another, as often as their budgets allow for good.
pub(crate) const OUTAGE_AFTER: Duration = ms(1_500);
pub(crate) const OUTAGE_DIAL_INTERVAL: std::ops::Range<Duration> =
    DIAL_PRICE_PER_PROVIDER..ms(1_200);
/// A call fails once its callee has been this far behind the least pace, not counting a full line.
pub const CALL_TIMEOUT: Duration = secs(20);
/// Calls that one peer may have open with this node, and those of them that a caller keeps for short answers.
pub const OPEN_CALLS: u32 = 16;
pub(crate) const PROMPT_CALL_PLACES: usize = 2;
/// A longer answer travels in parts of this length, each of which takes a quarter of a second on 128 kbit/s.
pub const ANSWER_PART_BYTES: usize = 4_000;
/// A prompt call asks for this much of its answer without waiting for room. Others ask for as much if there is room.
pub const PROMPT_CALL_WINDOW: usize = 64_000;
/// The least that a call asks for at once.
pub(crate) const LEAST_CALL_WINDOW: usize = 2 * ANSWER_PART_BYTES;
/// The calls of one urgency ask for what the line carries in this time, and each keeps its callee busy for as long.
pub(crate) const CALLS_TIME: Duration = secs(1);
/// The time is at least so many round trips. With one or less, the calls could never show the line to be quicker.
pub(crate) const CALLS_ROUND_TRIPS: u32 = 3;
/// A sounding waits this long for the line to run empty, and as long for the answers. One that fails rests for longer.
pub(crate) const SOUNDING_STEP: Duration = secs(3);
pub(crate) const SOUNDING_RETRY: Duration = secs(30);
/// This many calls share that, so that the line does not stand idle for a callee that is silent or slow.
pub(crate) const CALLS_AT_ONCE: usize = 4;
/// However patient its service is, a call that is this far behind leaves its room to others.
pub(crate) const CALL_HOLDS_ROOM_FOR: Duration = secs(2);
/// An answer's bytes count as progress up to this many times the caller's guess.
pub(crate) const GUESS_MARGIN: usize = 4;
/// A callee has the time of this many bytes beyond its patience.
pub(crate) const TIMED_ANSWER_BYTES: usize = 16_000;
/// A snapshot keeps the replay off the line while its pieces take one part in this many. It may fall behind that
/// by the time of so many bytes, which covers the pieces that come together, and by this long between two calls.
pub(crate) const SNAPSHOT_LINE_PARTS: usize = 4;
pub(crate) const SNAPSHOT_LEAD_BYTES: usize = 1_500_000;
pub(crate) const SNAPSHOT_CALL_GAP: Duration = ms(200);
/// The replay may try the line for this long, after waits that grow fourfold within this range.
pub(crate) const REPLAY_TRIAL: Duration = secs(2);
pub(crate) const REPLAY_TRIAL_WAITS: [Duration; 2] = [secs(10), secs(160)];
/// A host keeps the rest of an answer this long for a `More`. Two full blocks take that on the slowest line.
pub const ANSWER_KEPT_FOR: Duration = secs(120);
/// Bytes of answers that may wait for the uplink.
pub(crate) const QUEUED_ANSWER_BYTES: usize = 8_000_000;

// Peers

/// Relays that a lite node dials.
pub const OUTBOUND_RELAYS: usize = 8;
/// The same on a metered line. With fewer, two liars could hide a row of the book, and each lost relay
/// would make the node needy.
pub const METERED_RELAYS: usize = 4;
/// How long a maker keeps a dialable peer after it has last asked for one.
pub const HOST_KEPT_FOR: Duration = Duration::from_secs(900);
/// With fewer outbound peers than this, a node that was turned away counts as needy.
pub(crate) const NEEDY_BELOW: usize = 3;
/// A needy node with no relay may stretch a host's places this many times, one with one relay half
/// as far, and one with two a third as far.
pub(crate) const NEEDY_STRETCH: usize = 6;
/// A node's outbound relays from one public network group.
pub const RELAYS_PER_GROUP: usize = 3;
/// Providers that a lite node stays connected to, unless it has nobody else or is needed.
pub(crate) const KEPT_PROVIDERS: usize = 2;
/// Lite nodes that a provider admits. Each takes a new block at most once.
pub const PROVIDER_MEMBERS: usize = 16;
/// It admits fewer if its upload cap lacks so many bytes a second for each, or announcing blocks
/// to them would leave it no room to greet anyone.
pub(crate) const UPLOAD_PER_PROVIDER_MEMBER: u64 = 2_500;
/// A provider with fewer members than this asks a visitor to stay.
pub(crate) const NEEDED_BELOW: usize = 2;
/// A relay admits one peer for each of these bytes a second of its upload cap.
pub const UPLOAD_PER_PEER: u64 = 40_000;
pub(crate) const RELAY_MEMBERS: std::ops::RangeInclusive<usize> = 3..=128;
/// Callers that are not members. Past this, the address with the most loses its oldest.
pub const PROVIDER_VISITORS: usize = 8_192;
pub const RELAY_VISITORS: usize = 256;
/// A provider's members from one public address.
pub(crate) const MEMBERS_PER_ADDRESS: usize = 2;
/// A dial that has taken this long no longer holds a place.
pub(crate) const SLOW_DIAL: Duration = ms(700);
/// A peer that says nothing for this long about a block that the node has shown is gone.
pub(crate) const MUTE_AFTER: Duration = secs(8);
/// A node that is not needy tries this many relays at once, and then one in each interval.
pub(crate) const JOIN_BURST: u32 = 64;
pub(crate) const JOIN_INTERVAL: Duration = secs(20);
/// The same for a needy node, so that false referrals cannot keep it dialling a stranger.
pub const NEEDY_JOIN_BURST: u32 = 256;
pub const NEEDY_JOIN_INTERVAL: Duration = ms(500);
/// A try by a node that can punch counts as this many, since it has other relays to turn to.
pub(crate) const PUNCHED_JOIN_COST: u32 = 4;
/// The longest wait before a node that is short of peers asks for more.
pub(crate) const LONGEST_SEARCH: Duration = secs(120);
/// A busy provider's probe leaves this much sooner, so that there is time to repeat it before the dial. Relays have
/// had their time by then.
pub const BUSY_PROBE_LEAD: Duration = ASK_DIRECTLY.saturating_sub(HEARTBEAT_OVERDUE);
/// Spreads the moment at which a fleet asks a silent provider.
pub(crate) const ASK_JITTER: Duration = secs(2);
/// A provider is asked for the header of a block that it signed, if relays take this long.
pub(crate) const ASK_FOR_HEADER: Duration = secs(1);
/// A relay that makes no progress for up to this long turns to a provider. A leaf waits twice that.
pub(crate) const RESCUE_AFTER: Duration = secs(4);
/// It then also visits this many of the relays that the provider names.
pub(crate) const RESCUE_RELAYS: usize = 2;
/// Hosts that a node visits for history, beside its own peers, and how often it looks for more.
pub(crate) const EXTRA_SUPPLIERS: usize = 5;
pub(crate) const REINFORCE_EVERY: Duration = secs(4);
/// A node that has only TCP visits this many in their place...
pub(crate) const EXTRA_TCP_SUPPLIERS: usize = 48;
/// ...but uses the further ones only once more of its own suppliers have begun promptly than not: this
/// many for each of that lead, beyond what chance gives even in a storm.
pub(crate) const FLOWS_PER_PROMPT_SUPPLIER: usize = 24;
pub(crate) const CHANCE_LEAD: usize = 2;
/// What TCP sends in its first round trip (RFC 6928).
pub(crate) const TCP_INITIAL_WINDOW: usize = 14_480;
/// It leaves a host that it has had no use for in this time.
pub(crate) const STANDBY_TIME: Duration = ms(700);
/// Addresses in one `Peers` or `Welcome`.
pub const MAX_REFERRALS: usize = 8;
pub(crate) const PROVIDER_REFERRALS: usize = 4;
/// Untried addresses that a lite node keeps, and addresses of expelled relays.
pub(crate) const BOOK_SIZE: usize = 64;
/// It dials none of the latter for this long.
pub const SHUNNED_FOR: Duration = secs(600);
/// Relays that a provider knows of.
pub(crate) const DIRECTORY_SIZE: usize = 65_536;
/// Relays whose reachability a provider checks at once.
pub(crate) const DIRECTORY_CHECKS: usize = 512;
/// How often a provider checks each relay again.
pub(crate) const RECHECK_AFTER: Duration = secs(1_800);
/// Nodes that a provider calls back at once, and those of them at one public IP address.
pub const CALL_BACKS: usize = 512;
pub const CALL_BACKS_PER_ADDRESS: usize = 4;
/// A call back that succeeds usually does so in this time, so it is not dropped sooner for another.
pub const CALL_BACK_KEPT: Duration = ms(400);
/// A relay with no caller for this long is a leaf again, and a leaf asks again to be called. Each
/// provider that lists a relay calls it in this time.
pub const PROOF_OF_REACH_LASTS: Duration = secs(2 * RECHECK_AFTER.as_secs());
/// How soon a provider may invite the same relay again.
pub(crate) const REINVITE_AFTER: Duration = secs(300);
/// A provider replaces its oldest member this often, so that nobody can hold its places for good.
pub(crate) const ROTATE_AFTER: Duration = secs(60);
/// The least time between two rounds of a relay's load balancing.
pub(crate) const BALANCE_GAP: Duration = ms(500);
/// A relay tells a leaf again what it can send it once that has changed by one part in this many.
pub(crate) const RATE_CHANGE_PARTS: u16 = 5;
/// A relay passes leaves to a neighbour whose load is this many points lower...
pub(crate) const LOAD_MARGIN_PERCENT: u8 = 6;
/// ...at most this many to any one.
pub(crate) const MOVES_PER_NEIGHBOUR: u8 = 8;

// Routers

/// Hosts that must agree on a node's outside address before it believes them.
pub(crate) const AGREEING_REPORTS: usize = 2;
/// Relays whose reports count beside the providers'.
pub(crate) const RELAY_REPORTS: usize = 4;
/// A node that has not been called this soon after its router mapped a port asks so many providers.
pub const CALL_BACK_TAKES: Duration = secs(3);
pub const CALLS_TO_MAPPED_PORT: usize = 4;
/// Those of its outbound relays that a node finds by introduction, if its router can be punched.
pub const PUNCHED_RELAYS: usize = 6;
/// Those of them that one network group may lead it to, directly or through others.
pub const RELAYS_PER_SPONSOR: usize = 3;
/// A node asks for this many introductions at once, and then for one in each interval.
pub const INTRODUCTION_BURST: u32 = 32;
pub const INTRODUCTION_INTERVAL: Duration = secs(5);
/// Introductions that a host makes, and callers for which a relay opens its router.
pub const INTRODUCTIONS_PER_SECOND: u64 = 32;
pub const PUNCHES_PER_SECOND: u64 = 8;
/// `Expect`s that one relay may have left unanswered.
pub(crate) const OPEN_EXPECTS: usize = 4;

// Gossip

/// Peers that push statements to a node, and to one on a metered line.
pub(crate) const FEEDS: usize = 3;
pub(crate) const METERED_FEEDS: usize = 1;
/// Those of them that push heartbeats too, to a relay and to a leaf. Nobody depends on a leaf.
pub(crate) const FULL_FEEDS: [usize; 2] = [2, 1];
/// The least time between two batches of changes.
pub(crate) const CHANGE_GAP: Duration = ms(30);
/// How long a change, and a heartbeat, wait for others on their way to a relay and to a leaf. A
/// message costs a leaf a wake-up, and the block's bytes take longer than this anyway.
pub(crate) const CHANGE_DELAY: [Duration; 2] = [ms(0), ms(120)];
pub(crate) const HEARTBEAT_DELAY: [Duration; 2] = [ms(200), ms(600)];
/// A provider's changes are hurried this many at once, and then one in each interval.
pub(crate) const CHANGE_BURST: u32 = 16;
pub(crate) const CHANGE_INTERVAL: Duration = ms(250);
/// A node asks all its peers for statements when a replayed block waits this long for them...
pub(crate) const STATEMENTS_OVERDUE: Duration = ms(300);
/// ...or a heartbeat is this old.
pub(crate) const HEARTBEAT_OVERDUE: Duration = secs(13);
/// It then goes back to the most useful few after this long.
pub(crate) const WIDE_FOR: Duration = secs(2);
/// The least time between two announcements to relays, and to leaves.
pub(crate) const HAVE_GAP: [Duration; 2] = [ms(25), ms(150)];
/// The same to relays while more slices than a mean block has are on their way. Uplinks then set
/// the pace, so fewer announcements cost no time.
pub(crate) const BULK_HAVE_GAP: Duration = ms(75);
pub(crate) const BULK_SLICES: usize = 20;
/// The least time between two `Holds` while a relay catches up.
pub(crate) const HOLDS_GAP: Duration = ms(250);

// The downlink

/// The bytes a second that a node's line is taken to carry until it is measured, and at the least.
pub(crate) const FIRST_LINE_RATE: u64 = 250_000;
pub(crate) const LEAST_LINE_RATE: u64 = 14_000;
/// Below this rate, a node that lacks blocks seldom looks for more suppliers.
pub(crate) const SLOW_LINE_RATE: u64 = 150_000;
/// So many handshakes with relays in a row that each take longer than this point to such a line, for a while.
pub(crate) const SLOW_HANDSHAKES: usize = 3;
pub(crate) const SLOW_HANDSHAKE: Duration = secs(1);
pub(crate) const SLOW_HANDSHAKES_COUNT_FOR: Duration = secs(10);
/// On a quicker line, new blocks are raced as if it had room until they have taken this long.
pub(crate) const NEW_BLOCK_TAKES: Duration = secs(2);
/// On a slow one, a second copy of a slice need never promise to save more than this.
pub(crate) const LONGEST_STALL: Duration = secs(8);
/// A node keeps asked of all its peers together what its line carries in this time.
pub(crate) const BUDGET_TIME: Duration = secs(4);
/// The least bytes and time in a sample that raises the line's rate, and in one that lowers it.
pub(crate) const QUICK_SAMPLE: (usize, Duration) = (64_000, ms(100));
pub(crate) const SLOW_SAMPLE: (usize, Duration) = (0, secs(1));
/// Each also has the bytes of this many of its longest message.
pub(crate) const MESSAGES_PER_SAMPLE: [usize; 2] = [16, 3];
/// The rate falls only if this many peers are slow together...
pub(crate) const SLOW_SENDERS: usize = 2;
/// ...and for this long, if a peer that has been quicker is not among them.
pub(crate) const WITNESS_TIME: Duration = secs(4);
/// A line that falls silent counts as full for at least the time of this many bytes.
pub(crate) const FULL_LINE_BYTES: usize = 96_000;
/// What a peer owes takes up no room once it has missed this many turns on the line.
pub(crate) const TURNS_TO_FLOW: u32 = 2;
/// A peer that keeps sending so many bytes a second is never given up, however quick the line is.
pub(crate) const LEAST_PACE: u64 = 2_000;

// Downloads

/// The newest blocks of the target, which move as slices. Older ones move whole.
pub const FRESH_BLOCKS: u32 = 16;
/// A catch-up of up to this many moves as slices too. As bundles each relay would get one to three, and end at another time.
pub(crate) const NAP_BLOCKS: u32 = 20;
/// A node that lacks more blocks than this is catching up on history.
pub(crate) const FAR_BEHIND_BLOCKS: u32 = 2 * FRESH_BLOCKS;
/// The sizes assumed for a slice and for a bundle until some have come.
pub(crate) const USUAL_SLICE_BYTES: usize = 8_000;
pub(crate) const USUAL_BUNDLE_BYTES: usize = 100_000;
/// The bytes a second that a peer is assumed to deliver until it has delivered something.
pub(crate) const FIRST_RATE: u64 = 500_000;
/// The bytes a second at which large questions leave while blocks are being asked for.
pub(crate) const SLOWEST_LINE: u64 = 125_000;
/// The least that is asked of a peer at once, however slow it seems.
pub(crate) const LEAST_WINDOW_BYTES: usize = 32_000;
/// A second copy of a piece is asked for only if it should save at least this much time.
pub(crate) const LEAST_GAIN: Duration = ms(120);
/// Pieces asked of one peer at once, whatever their size. A host allows more than this.
pub(crate) const OPEN_PIECES: usize = 24;
/// A relay has the first so many slices of a lone new block pushed to it, which is all of most blocks.
pub(crate) const SMALL_BLOCK_SLICES: usize = 20;
/// Of each block of a new branch it has this many, from among as many as a mean block has.
pub(crate) const HEAD_START_SLICES: usize = 4;
pub(crate) const MEAN_BLOCK_SLICES: u8 = 17;
/// No stripe is over this many times as wide as that of a leaf's median relay, or as narrow.
pub(crate) const STRIPE_RATIO: u64 = 4;
/// Peers asked for an outline at once.
pub(crate) const OUTLINE_COPIES: usize = 2;
/// A peer that sends other pieces while it sits on one counts as late by this part of that time.
pub(crate) const TRICKLE_FACTOR: u32 = 4;
/// In a race for a slice, a peer that has yet to deliver any of the block counts as this many times as slow.
pub(crate) const UNPROVEN_FACTOR: u32 = 3;
/// Replies to cancelled requests that may still be on their way from one peer.
pub(crate) const MAX_STRAYS: usize = 512;
/// How far the download may run ahead of the ledger.
pub(crate) const AHEAD_BYTES: usize = 10_000_000;
pub(crate) const AHEAD_BLOCKS: usize = 256;
/// The turns that a node is given to read a reply, with one more for each of these bytes, and to
/// make a connection. One that is late for its own deadlines will be as late for each.
pub(crate) const TURNS_PER_REPLY: u32 = 4;
pub(crate) const READ_BYTES_PER_TURN: usize = 13_000;
pub(crate) const TURNS_PER_DIAL: u32 = 16;
/// The same for a full block to cross a swarm of such nodes.
pub(crate) const TURNS_PER_BLOCK: u32 = 256;
/// A node that is on average later than this is short of processor time.
pub(crate) const CHRONIC_LATENESS: Duration = ms(25);
/// The most that one missed deadline counts for, on a node that was punctual and on any.
pub(crate) const FIRST_LATENESS: Duration = ms(60);
pub(crate) const LONGEST_LATENESS: Duration = secs(1);
/// A node is overloaded while the delays beyond `CHRONIC_LATENESS` add up to more than this...
pub(crate) const OVERLOADED_FROM: Duration = secs(1);
/// ...where the sum is at most this, and falls by one part in so many of the time that passes.
pub(crate) const LONGEST_ARREARS: Duration = secs(2);
pub(crate) const ARREARS_DECAY: u32 = 30;
/// A peer that delivers nothing it was asked for in this long is replaced.
pub(crate) const DELIVERY_TIMEOUT: Duration = secs(20);
/// So is one whose requests others had to fill this many times in a row...
pub(crate) const MAX_STRIKES: u8 = 4;
/// ...counting one in each of these.
pub(crate) const STRIKE_GAP: Duration = secs(2);
/// An overloaded node allows so many times as much. Its peers may be as slow, and finding others is more work for all.
pub(crate) const OVERLOADED_PATIENCE: u8 = 3;
/// Displaced blocks whose transactions are kept for thin slices, and for how long.
pub(crate) const POOL_BLOCKS: usize = 8;
pub(crate) const POOL_TIME: Duration = secs(30);

// The uplink

/// The bytes a second that a node sends until it has measured its uplink: a usual DSL line's.
pub const ASSUMED_UPLOAD_RATE: u64 = 712_500;
/// The least and the most that it concludes, and the part of the measured speed that it uses.
pub(crate) const MEASURED_UPLOAD_RATE: std::ops::RangeInclusive<u64> = 62_500..=25_000_000;
pub(crate) const UPLINK_USED_PERCENT: u64 = 95;
/// A ping's padding. It fits the ten packets that TCP and QUIC may send in one burst.
pub const MAX_PING_PADDING: usize = 10_000;
/// A train of pings should fill the line for this long.
pub(crate) const TRAIN_TIME: Duration = ms(25);
/// Clocks and schedulers are too coarse to time a train that takes less than this.
pub(crate) const LEAST_TRAIN_TIME: Duration = ms(3);
pub(crate) const PING_ROUND_TIMEOUT: Duration = ms(500);
/// The rate is the second best of the last so many trains.
pub(crate) const SURVEY_TRAINS: usize = 5;
/// After this many, a train that is this close to the best, as the rate is, ends the survey for a while.
pub(crate) const SETTLED_TRAINS: usize = 3;
pub(crate) const TRAINS_AGREE_PERCENT: u64 = 15;
pub(crate) const RESURVEY_AFTER: Duration = secs(600);
/// Two clocks are taken to drift apart by up to one part in this many.
pub(crate) const CLOCK_DRIFT_DIVISOR: u32 = 5_000;
/// A part of history fills the line for this long, but has at least so many bytes.
pub(crate) const PART_TIME: Duration = ms(10);
pub(crate) const LEAST_PART_BYTES: usize = 4_000;
/// While history flows, a ping sets out this often: on a clear line, and once one has shown signs of a queue.
pub(crate) const HISTORY_PING_GAP: [Duration; 2] = [ms(80), ms(20)];
/// History slows down when this many pings in a row have waited in a queue for this long...
pub(crate) const QUEUE_SAMPLES: usize = 3;
pub(crate) const HISTORY_QUEUE: Duration = ms(12);
/// ...by enough to empty the queue in this time, but keeps at least this part of its pace...
pub(crate) const QUEUE_DRAIN_TIME: Duration = ms(75);
pub(crate) const HISTORY_BACKOFF: f64 = 0.5;
/// ...and at least so many bytes a second.
pub(crate) const LEAST_HISTORY_RATE: u64 = 32_000;
/// A queue that is seen this soon after history has slowed down is still the same one.
pub(crate) const QUEUE_LASTS: Duration = ms(600);
/// With no queue its pace grows by this much in each second of use: far from the pace that last made a
/// queue, and near it.
pub(crate) const HISTORY_GROWTH_PERCENT: [u64; 2] = [40, 8];

// Runs

/// A run is made once this many blocks follow it.
pub const SETTLED_BLOCKS: u32 = 2;
/// A provider that was not the first to prove the last run waits this many blocks more, and one for
/// each provider before it in the roster.
pub const PROVING_WAIT_BLOCKS: u32 = 2;
/// Every run has this many parts. The first few of a proven run hold its proofs, and the last ones
/// its glossary if it has names.
pub const RUN_PARTS: usize = 32;
pub const PROOF_PARTS: usize = 6;
pub const GLOSSARY_PARTS: usize = 16;
/// The longest part, with its edition and its branch.
pub const MAX_RUN_PART_BYTES: usize =
    kestrel_chain::MAX_RUN_BYTES / (RUN_PARTS - PROOF_PARTS) + 256;
/// Ranges of spans, of each form, in one `HoldsRuns`.
pub const MAX_OFFERED_RANGES: usize = 128;
/// The size assumed for a part until a run has come.
pub(crate) const USUAL_RUN_PART_BYTES: usize = 30_000;
/// What a bare run, and a proven one, usually takes of its bundles' bytes.
pub(crate) const RUN_BYTES_PERCENT: [u32; 2] = [92, 30];
/// How many runs the download may be ahead of the ledger, within `AHEAD_BYTES`.
pub(crate) const AHEAD_RUNS: usize = 20;
/// However long runs are, it may be one ahead for every so many suppliers, within these bounds. Each
/// supplier needs parts of its own to send.
pub(crate) const SUPPLIERS_PER_RUN: usize = 10;
pub(crate) const LEAST_AHEAD_RUNS: [usize; 2] = [2, 5];
/// How many of those are read from the node's own log before their turn.
pub(crate) const LOADED_AHEAD_RUNS: u32 = 3;
/// Parts of runs that are not complete. Honest peers never bring this many.
pub(crate) const UNCHECKED_RUN_BYTES: usize = 64_000_000;
/// The longest pause between two runs that a host builds or fetches for its log.
pub(crate) const STOCKING_GAP: Duration = secs(2);
/// Parts of such a run that are under way at once.
pub(crate) const STOCKING_PARTS: usize = 4;

// Old history

/// The usual disk space for bundles and runs together, and the most of it that runs may take.
pub const HISTORY_BYTES: u64 = 2_000_000_000;
pub(crate) const RUN_SHARE_PERCENT: u64 = 75;
/// Runs are fetched until they take this much of their room.
pub(crate) const FILL_PERCENT: u64 = 90;
/// The room that runs gave up on a full disk is theirs again after this many blocks.
pub(crate) const ROOM_REGAINED_IN_BLOCKS: u64 = 1_024;
/// An era has a day and a half of blocks, which keeps a holder busy for longer than it takes to find.
pub(crate) const ERA_SPANS: u32 = 64;
/// Nearly every relay has the blocks of this many eras, so nobody looks for their holders.
pub(crate) const RECENT_ERAS: u32 = 2;
/// A laptop that is opened for less than this fetches nothing for its share.
pub(crate) const SHARE_DELAY: Duration = secs(600);
/// How long a relay looks for the holders of an era of its share, and its longest pause when it finds none.
pub(crate) const SHARE_SEARCH: Duration = secs(8);
pub(crate) const LONGEST_SHARE_RETRY: Duration = secs(600);
/// Addresses in one `Holders`.
pub const MAX_HOLDERS: usize = 16;
/// A node that catches up takes an old era from this many peers. With fewer than a few, providers help.
pub(crate) const WANTED_HOLDERS: usize = 12;
pub(crate) const FEW_HOLDERS: usize = 4;
/// For recent history, only a relay that has delivered within this time counts among those.
pub(crate) const LATELY_DELIVERED: Duration = ms(500);
/// How often it replaces the slowest of them.
pub(crate) const HOLDER_REVIEW: Duration = secs(20);
/// It dials this many holders at once, and then one in each interval.
pub const HOLDER_DIAL_BURST: u32 = 256;
pub const HOLDER_DIAL_INTERVAL: Duration = ms(50);
/// The relays that a provider looks at for one lookup, and what each counts for.
pub(crate) const HOLDER_DRAWS: usize = 4_096;
pub(crate) const HOLDER_DRAW_EFFORT: Duration = Duration::from_nanos(250);
/// Ranges of spans, of each form, that a provider keeps for each relay.
pub const MAX_LISTED_RANGES: usize = 32;

// Uploads

/// How far sending may run ahead of the upload cap.
pub(crate) const UPLOAD_BURST: Duration = ms(30);
/// The same on a node that is short of processor time.
pub(crate) const LONGEST_LATE_BURST: Duration = ms(250);
/// New blocks go before everything else for this much of the uplink's time at once, and for half of
/// it from then on, since anyone can ask for a new block again and again.
pub(crate) const PRIORITY_BURST: Duration = secs(8);
/// A `Flushed` is asked for after this many bytes. Two outstanding ones pause the peer.
pub(crate) const CONFIRM_BYTES: usize = 128_000;
/// A long answer is cut so that its client gets about this many pieces a second, and is confirmed after each few.
pub(crate) const PIECES_PER_SECOND: usize = 16;
pub(crate) const PIECES_PER_CONFIRMATION: usize = 2;
/// Bundles and parts of runs that one peer may have asked for and not yet got.
pub(crate) const QUEUED_BUNDLES: usize = 32;
/// The same for slices and outlines.
pub(crate) const QUEUED_SLICES: usize = 48;
/// An advance leaves room among those for all that its receiver may have pulled meanwhile.
pub(crate) const ADVANCE_PIECES: usize = QUEUED_SLICES - OPEN_PIECES;
/// Pushed slices take at most this many of those places.
pub(crate) const QUEUED_PUSHES: usize = 16;
/// A peer may pull or be pushed this many slices at once, and then one in each interval.
pub(crate) const SLICE_BURST: u32 = 2_048;
pub(crate) const SLICE_INTERVAL: Duration = ms(5);
/// Visitors that may wait for bundles at once.
pub(crate) const FETCHING_VISITORS: usize = 32;
/// A provider that knows this many relays for each of its places rations a block...
pub(crate) const RATION_FROM_RELAYS: usize = 2;
/// ...until its members have asked for none of it for this long...
pub(crate) const NEW_FOR: Duration = secs(6);
/// ...and for this long at most.
pub(crate) const LONGEST_NEW: Duration = secs(30);
/// Visitors that are short of processor time get one part in this many of a provider's uplink.
pub(crate) const OVERLOADED_VISITORS_PART: u32 = 4;
/// Visitors that get a rationed block, beside the members.
pub(crate) const GUESTS_PER_BLOCK: u8 = 3;
/// Replies shorter than this skip the upload queue.
pub(crate) const SMALL_REPLY_BYTES: usize = 4_000;
/// Answers to a member's wallet go before slices for this many kilobytes at once, and then for one in
/// each interval. That covers the tables of a reorganisation, and takes a quarter of a place at most.
pub(crate) const URGENT_KILOBYTES: u32 = 128;
pub(crate) const URGENT_INTERVAL: Duration = ms(100);
/// Slices that have been read stay ready to send for up to this long.
pub(crate) const SLICE_CACHE_TIME: Duration = secs(5);
/// One in this many bundles goes to the next peer in turn, not to the one that has waited longest.
pub(crate) const ROUND_ROBIN_TURNS: u32 = 8;
/// Loss slows each TCP flow, so such a peer needs more of a storm's hosts at once. It counts as having
/// waited this much longer.
pub(crate) const TCP_HEAD_START: Duration = secs(5);
