//! Every limit and time-out of the node's driver and API.

use std::time::Duration;

use kestrel_protocol::limits::MAX_MESSAGE_BYTES;

/// The driver runs at least this often, to renew the lease.
pub const PULSE: Duration = Duration::from_secs(1);
/// Its deadlines are rounded up to whole steps of this, so that close ones share a turn.
pub const ALARM_STEP: Duration = Duration::from_millis(1);
/// A node looks this often at its route while it has none, and for so long after a sleep.
pub const ROUTE_POLL: Duration = Duration::from_millis(50);
pub const NETWORK_SETTLES: Duration = Duration::from_secs(15);
/// A gap is a stall, and no sleep, if every clock gives it the same length within this.
pub const CLOCKS_AGREE_WITHIN: Duration = Duration::from_millis(50);
/// A view confirms nothing this long after the driver last ran. A longer gap counts as sleep.
pub const LEASE: Duration = Duration::from_secs(3);

/// A turn of the driver attends to this many sockets and other causes, before it runs the machine and sends.
pub const CAUSES_PER_TURN: usize = 64;
/// What it takes from one socket, and from the services, before the next has its turn.
pub const FRAMES_PER_TURN: usize = 32;
pub const BYTES_PER_TURN: usize = 128 << 10;
pub const MAIL_PER_TURN: usize = 32;
/// New TCP callers that it tells the machine of.
pub const CALLERS_PER_TURN: usize = 256;
/// What it takes from the UDP socket and gives to it, and what one connection sends before the next.
pub const DATAGRAMS_PER_TURN: usize = 256;
/// What the responder reads before it hands out replies. It stays under the runtime's budget for a task.
pub(crate) const QUESTIONS_PER_TURN: usize = 64;
/// The threads that sign its replies, and what may wait for each: about 2 ms of work.
pub(crate) const SIGNERS: usize = 2;
pub(crate) const BATCHES_PER_SIGNER: usize = 8;
pub(crate) const REPLIES_PER_BATCH: usize = 8;
/// Its tallies that may wait for the machine.
pub(crate) const WAITING_TALLIES: usize = 1_024;
pub const DATAGRAMS_PER_BATCH: usize = 16;

/// A dial tries TCP as well when QUIC has not connected in this time (RFC 8305, section 5).
pub const QUIC_HEAD_START: Duration = Duration::from_millis(250);
/// A node without UDP opens a second connection if the first has no answer by then, which is when QUIC would repeat
/// its first packet. The kernel waits a second, and a round waits for every provider.
pub const SECOND_SYN_AFTER: Duration = INITIAL_RTT.saturating_mul(3);
/// A node joins several relays at once, and saves their addresses together.
pub const RELAYS_SAVED_AFTER: Duration = Duration::from_secs(5);
/// How many addresses are remembered at which TCP won.
pub const TCP_ONLY_ADDRESSES: usize = 64;
/// Where QUIC has connected and then not delivered, TCP gets this head start. That lasts twice as long each time.
pub const TCP_HEAD_START: Duration = Duration::from_secs(4);
pub const TCP_FIRST_FOR: std::ops::RangeInclusive<Duration> =
    Duration::from_secs(120)..=Duration::from_secs(1_800);
/// For this long after TCP has proved no quicker, UDP is not blamed for the line's speed.
pub const SLOW_LINE_FOR: Duration = Duration::from_secs(600);
/// A test of TCP takes so many handshakes. Each has three round trips, one more than it needs, and this for the hosts' work.
pub const PROMPT_HANDSHAKES: usize = 3;
pub const HANDSHAKE_WORK: Duration = Duration::from_millis(100);
/// How often the QUIC connections that a node dialled are looked at, while one waits for the network.
pub const DELIVERY_POLL: Duration = Duration::from_millis(250);
/// A frame may stay unfinished for as long as UDP brings this much in each [`DOUBT_TIMEOUT`].
pub const DELIVERED_BYTES: u64 = 128 << 10;
/// The least time between two tests of TCP beside one stalled QUIC connection.
pub const TCP_TEST_INTERVAL: Duration = Duration::from_secs(5);
/// The same for all connections together, while UDP is not dead and the last test has not passed.
pub const TCP_TEST_PAUSE: Duration = Duration::from_secs(2);
/// What fits the 1,280 bytes that every IPv6 path must carry. Some tunnels drop larger packets silently.
pub const TCP_SEGMENT_BYTES: u32 = 1_220;
/// A lasting QUIC connection that is owed an answer sends again within this time, and so does TCP where the system allows.
pub const LONGEST_BACK_OFF: Duration = Duration::from_secs(1);
/// A dial gives up on a name's first look-up a little before the machine gives up on the dial, so that
/// the delay is not held against the provider.
pub const LOOK_UP_TIMEOUT: Duration = DIAL_TIMEOUT.saturating_sub(Duration::from_secs(1));
/// It waits this long for a later look-up, and then takes the name's last addresses.
pub const LOOK_UP_HEAD_START: Duration = Duration::from_millis(100);
pub const REMEMBERED_NAMES: usize = 512;
/// Over the next address of the same callee. A provider has up to eight, its own and the roster's.
pub const ADDRESS_HEAD_START: Duration = Duration::from_millis(500);
/// For the whole handshake at one address. Any less would end a round early.
pub const DIAL_TIMEOUT: Duration = kestrel_protocol::limits::DIAL_TIMEOUT;
/// For a caller's TLS handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer that leaves a frame unfinished, or takes none of what it is sent, for this long is dropped.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a closing connection may take to send what is queued.
pub const LINGER: Duration = Duration::from_secs(2);
/// The pause after a failed `accept`, which usually means that file descriptors have run out.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Callers that have sent nothing yet, and as many that are being closed. The protocol counts all others.
pub const IDLE_SOCKETS: usize = 512;
pub const LISTEN_BACKLOG: i32 = 4_096;
/// How many free TCP ports a node tries, in search of one that is free for UDP as well.
pub const PORT_TRIES: usize = 16;

/// QUIC callers that may be answered at a time before they have proved their addresses.
pub const UNPROVEN_CALLERS: usize = 16;
/// The same on a provider, where a burst of true callers has about a hundred in their first round trip.
pub const CROWDS_UNPROVEN_CALLERS: usize = 512;
/// A provider that has shed a caller leaves new ones from its address to TCP for this long, and all
/// new ones once it has shed so many addresses.
pub const QUIC_PAUSE: Duration = Duration::from_secs(10);
pub const CROWD_ORIGINS: usize = 16;
/// A QUIC connection sends something once the whole socket has been silent for this long.
pub const KEEP_ALIVE: Duration = Duration::from_secs(10);
/// While others show that the line works, it waits this long. Routers forget a UDP flow after 30 s.
pub const SPARE_KEEP_ALIVE: Duration = Duration::from_secs(22);
/// With it go those of all other connections that have been silent for this long, which one with heartbeats is not.
pub const EARLIEST_KEEP_ALIVE: Duration = Duration::from_secs(12);
/// A lone packet after this much silence is acknowledged at once, which spares a wake-up.
pub const QUIET_CONNECTION: Duration = Duration::from_secs(1);
/// Otherwise a peer is asked to acknowledge this many packets together, within this time.
pub const PACKETS_PER_ACK: u32 = 10;
pub const ACK_DELAY: Duration = Duration::from_millis(25);
/// A callee waits a little longer, so that the two ends do not both send one.
pub const CALLEES_DELAY: Duration = Duration::from_secs(2);
/// It ends when a packet has drawn no answer for this long.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// After a sign that its peer is gone, it ends unless a ping is answered in this time and three round trips.
pub const DOUBT_TIMEOUT: Duration = Duration::from_secs(1);
/// Such signs that the UDP socket keeps until the driver's next turn.
pub const BOUNCES: usize = 64;
/// A lost first packet is sent again after three of these.
pub const INITIAL_RTT: Duration = Duration::from_millis(100);
/// For this long, which covers a nap's catch-up, a connection spends packets to notice losses sooner.
pub const YOUNG_CONNECTION: Duration = Duration::from_secs(3);
/// The least time between two stateless resets.
pub const RESET_INTERVAL: Duration = Duration::from_millis(1);
/// The most that every IPv6 path must carry.
pub const DATAGRAM_BYTES: u16 = 1_232;
/// The bytes that a QUIC sender may have in flight: at first, and the least and the most.
pub const INITIAL_WINDOW: u64 = 40_000;
pub const CONGESTION_WINDOW: std::ops::RangeInclusive<u64> = 6_000..=2 << 20;
/// The least while the path has a queue. It lets two datagrams go, so that one can show the other's loss.
pub const CROWDED_WINDOW: u64 = 2_500;
/// The bytes that a QUIC peer may send beyond what this node has read. A peer that leaves a gap
/// can make the node hold them, so visitors get little. Members are few, and are shared out.
pub const VISITOR_WINDOW: u32 = SMALL_FRAME_BYTES as u32;
pub const MEMBER_WINDOW: u32 = 512 << 10;
pub const DIALLED_WINDOW: u32 = 2 << 20;

/// How long the router is asked to forward a port. A node that crashes leaves it open that long.
pub const MAPPING_LIFETIME: Duration = Duration::from_secs(1_200);
/// The least time between renewals, however little the router grants.
pub const MAPPING_RENEWAL: Duration = Duration::from_secs(5);
/// How long a stop waits for the router to take the port back.
pub const MAPPING_RELEASE: Duration = Duration::from_secs(3);
/// How many outside ports are asked for, while the router says that each is taken.
pub const MAPPING_TRIES: usize = 3;
/// The first wait for an answer by PCP or NAT-PMP, which doubles at each retry (RFC 6886, section 3.1).
pub const ROUTER_TIMEOUT: Duration = Duration::from_millis(250);
pub const ROUTER_RETRIES: usize = 3;
/// A UPnP device may delay its answer by 3 s.
pub const UPNP_SEARCH: Duration = Duration::from_secs(6);

/// The queue of bytes that the kernel or QUIC has not yet sent, for each connection.
pub const UNSENT_BYTES: u32 = 16 << 10;
/// The kernel's queue of datagrams that the node has not yet read.
pub const UDP_RECEIVE_BYTES: usize = 2 << 20;
/// A punch passes two routers, as in a home with its own behind the carrier's, and dies at the third.
pub const PUNCH_HOPS: u32 = 3;
/// A peer that lets more than this queue up is dropped.
pub const OUTBOX_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// A caller's socket may hold this many bytes of frames. Those that hold more share [`CALLER_FRAME_BYTES`].
pub const SMALL_FRAME_BYTES: usize = 32 << 10;
pub const CALLER_FRAME_BYTES: usize = 12 * MAX_MESSAGE_BYTES;

/// Checks of up to this many bytes take less time than a trip to another thread and back.
pub const INLINE_JOB_BYTES: usize = 24 << 10;
/// Threads that do the lookups of waiting blocks, on a machine with more than that to spare.
pub const LOOKUP_THREADS: usize = 2;
/// The ledger rests this long after its last job or the last piece of a block, and then ever less often.
/// Until then a relay's peers, and other nodes on its machine, may still be waiting for that block.
pub const REST_AFTER: Duration = Duration::from_secs(2);
pub const REST_INTERVAL: Duration = Duration::from_secs(30);
/// A spare thread ends after this long without work.
pub const IDLE_THREAD: Duration = Duration::from_secs(5);
/// Threads for the services' blocking work.
pub const SERVICE_THREADS: usize = 16;

/// Commands from services that wait for the driver.
pub const COMMAND_QUEUE: usize = 1_024;
/// The bytes of calls and notes that may wait for one service, and the least that each counts for.
pub const MAILBOX_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
pub const SMALL_MAIL_BYTES: usize = 32 << 10;
/// Events kept for the slowest listener.
pub const EVENT_QUEUE: usize = 32;
/// Messages that wait between a provider's machine and its full node, each way.
pub const SOURCE_QUEUE: usize = 1_024;

/// How long a long poll waits unless told, and at most.
pub const USUAL_POLL: Duration = Duration::from_secs(30);
pub const LONGEST_POLL: Duration = Duration::from_secs(100);
/// Addresses in one balance call.
pub const MAX_ADDRESSES: usize = 500;

/// The day's traffic is saved whenever it has grown by this much, but no more often than this.
pub const UNSAVED_TRAFFIC_BYTES: u64 = 1_000_000;
pub const TRAFFIC_SAVE_GAP: Duration = Duration::from_secs(10);

/// How long a start waits for the data folder's lock. A killed process holds it until its last sync ends.
pub const LOCK_TRIES: u32 = 300;
pub const LOCK_PAUSE: Duration = Duration::from_millis(10);
/// How long a stop waits for the services' blocking work.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// A node takes a provider's new addresses at most this often.
pub const MOVE_INTERVAL: Duration = Duration::from_secs(60);
/// How often a node compares its roster notices with its peers' again.
pub const COMPARE_INTERVAL: Duration = Duration::from_secs(600);
/// A node that has been stuck for this long asks a provider whether the roster has changed.
pub const STRANDED_AFTER: Duration = Duration::from_secs(5);
/// How long the check of a download waits for a provider's notices.
pub const NOTICE_PATIENCE: Duration = Duration::from_secs(15);
/// The wait after the disk has refused the notices.
pub(crate) const ROSTER_SAVE_RETRY: Duration = Duration::from_secs(5);
/// The time to pass a new roster on, before the change to it ends every connection.
pub const ROSTER_HANDOVER: Duration = Duration::from_secs(2);

/// While a block is on its way, annexes that only repeat one that the search has wait this long for its next turn.
pub const REPEATED_ANNEX_WAIT: Duration = Duration::from_millis(500);
/// Changes among the providers wake a service so many times at once, and then once in each such time.
pub const PROVIDER_CHANGES: (u32, Duration) = (100, Duration::from_millis(50));
/// How long a call for the wallet's balance or history waits for the search to reach the newest block.
pub const BALANCE_PATIENCE: Duration = Duration::from_millis(1_500);
/// How soon an export that waits for the search looks again.
pub(crate) const CSV_RETRY: Duration = Duration::from_millis(100);
/// Applied blocks that wait for a busy wallet, or one that is being opened: more than a restart
/// replays at mean traffic. Past that, the ledger's thread waits.
pub const UNREAD_BUNDLE_BYTES: usize = 16 << 20;
/// Items in a page of the history unless told, and at most.
pub const HISTORY_PAGE: usize = 100;
pub const LONGEST_HISTORY_PAGE: usize = 10_000;
/// The largest request to restore a backup. Its text is then longer than any that a journal takes.
pub const BACKUP_BYTES: usize = (3_usize << 30).saturating_mul(2);
/// The body of any other request to the API.
pub const API_BODY_BYTES: usize = 256 << 10;
/// Room for the PSBTs of the largest order, in hex and from two signers.
pub const PSBT_BODY_BYTES: usize = 2 << 20;
/// Escaping the quotes of a file of labels can at most double it.
pub const LABELS_BODY_BYTES: usize = 2 * kestrel_wallet::limits::MAX_LABELS_FILE_BYTES;
/// How long a look-up of an unmined transaction waits for each provider.
pub const UNMINED_WAIT: Duration = Duration::from_secs(5);
/// A request's line and headers. A query for 500 balances takes 36 KB.
pub const API_HEAD_BYTES: usize = 64 << 10;
pub const API_CONNECTIONS: usize = 512;
/// When all are taken, scoped tokens keep this many between them.
pub const SCOPED_CONNECTIONS: usize = 384;
/// When all of the TLS address's are taken, each token keeps this many.
pub const TLS_CONNECTIONS_OF_TOKEN: usize = 16;
/// How many tasks one scoped token, and the owner's, may have in the wallet's queue.
pub const TOKEN_WALLET_TASKS: usize = 4;
pub const OWNER_WALLET_TASKS: usize = 64;
/// A scoped token's dry runs of market orders at work. With its one real order, 100 tokens leave the owner room.
pub const TOKEN_REHEARSALS: usize = 4;
/// Its other orders at work, and as many cancellations.
pub const TOKEN_ORDERS: usize = 16;
/// Its look-ups of unmined transactions at work.
pub const TOKEN_LOOKUPS: usize = 16;
/// All look-ups that one provider owes an answer to. The rest of its open calls are left for transactions.
pub const PROVIDER_LOOKUPS: usize = 4;
/// The API's TLS address has these besides.
pub const TLS_CONNECTIONS: usize = 128;
/// Of those, the ones whose latest request had no token. A browser opens six.
pub const TLS_STRANGERS_AT_ONE_IP: usize = 16;
/// So many of the latest connections tell which addresses call most.
pub const TLS_CALLS_COUNTED: usize = 4_096;
/// For a handshake, for each request's head, and for a pairing code.
pub const TLS_PATIENCE: Duration = Duration::from_secs(10);
/// The least average time between two new connections.
pub const TLS_ACCEPT_GAP: Duration = Duration::from_micros(500);
/// The same between any two handshakes or requests without a token.
pub const TLS_STRANGER_GAP: Duration = Duration::from_millis(5);
/// Turns that were not used are kept for this long, so that the page's files load at once.
pub const TLS_BURST: Duration = Duration::from_secs(1);

/// What a block costs to fetch, for choosing between replay and the release snapshot.
pub const MEAN_BUNDLE_BYTES: u64 = 100_000;
/// No more of an answer is checked for a release's signatures. Those of the largest roster take 39 KB.
pub const SIGNATURES_BYTES: usize = 48 << 10;
/// Pieces of the release snapshot asked of one node at once.
pub const SNAPSHOT_CALLS_PER_SOURCE: usize = 4;
/// A provider is asked for pieces before a relay that has been late this often in a row.
pub const SNAPSHOT_STRIKES: u32 = 2;
/// After this long without progress, a source of pieces is late, and replay gives way to a fetch.
pub const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(3);
/// A fetch pauses once for this long, when the replay beside it has become the shorter way.
pub const SNAPSHOT_YIELDS_FOR: Duration = Duration::from_secs(20);
/// A node that had no piece to give is left alone this long.
pub const SNAPSHOT_REST: Duration = Duration::from_secs(2);
/// The wait after a wrong piece, or after the disk refused one.
pub const SNAPSHOT_RETRY: Duration = Duration::from_secs(30);
/// Perhaps nobody has a release's undo data, so each refusal doubles a node's rest, up to this.
pub const UNDO_LONGEST_REST: Duration = Duration::from_secs(600);
/// How often a provider checks that it holds every byte of that data.
pub const UNDO_RECHECK: Duration = Duration::from_secs(3_600);
/// The replay that reproduces the release snapshot keeps only what a restart needs.
pub const AUDIT_BUNDLE_BYTES: u64 = 32 << 20;
pub const AUDIT_POLL: Duration = Duration::from_secs(1);

/// Peers' notes that wait for the book. More are dropped, and a later comparison makes up for them.
pub const MARKET_NOTES: usize = 128;
/// Notes of up to this size together are read on the thread that gets them. They hold about ten signatures.
pub const INLINE_NOTE_BYTES: usize = 2_000;
/// Buyers for whom a provider is working out a shortlist at once.
pub const SHORTLIST_CALLS: usize = 1_024;
/// Calls to the full node at once for those, and how long a shortlist waits for its own.
pub(crate) const PARALLEL_OFFER_CHECKS: usize = 4;
pub(crate) const OFFER_CHECK_WAIT: Duration = Duration::from_millis(100);
/// How often a call to lock the wallet looks whether the swaps under way are over.
pub const LOCK_POLL: Duration = Duration::from_millis(50);
/// Notices in a reply.
pub const NEWS_PAGE: usize = 50;
/// How long the program of the setting `on_event` may take.
pub const EVENT_PROGRAM_TIME: Duration = Duration::from_secs(60);
/// How many events without a notice may pass before that program's place is saved. Old places expire.
pub const UNSAVED_EVENTS: u64 = 1_000;
/// Rows of each side in a reply, unless told and at most.
pub const BOOK_PAGE: usize = 50;
pub const LONGEST_BOOK_PAGE: usize = 1_000;
/// Trades in a reply, unless told and at most.
pub const TRADES_PAGE: usize = 500;
pub const MAX_TRADES: usize = 10_000;
/// How far back trades are read, and for how long in one call.
pub const TRADE_BLOCKS: u32 = 1_440;
pub const TRADE_READING: Duration = Duration::from_millis(200);
/// A preview waits for about so many such calls.
pub const TRADE_READINGS: usize = 10;
/// Candles in a reply, unless told.
pub const CANDLES_PAGE: u32 = 200;
/// For how long blocks are read for candles at a time, and the pause before the node goes on by itself.
pub const PRICE_READING: Duration = Duration::from_millis(100);
pub const PRICE_PAUSE: Duration = Duration::from_millis(200);
/// How often a long reading is saved. The candles' file has 2 MB for two years.
pub const PRICE_SAVE_GAP: Duration = Duration::from_secs(60);
/// How long a reply waits for providers' candles, and how many providers are tried in turn.
pub const PRICE_PATIENCE: Duration = Duration::from_secs(2);
pub const PRICE_PROVIDERS: usize = 3;
/// The calls for candles that a provider has in hand.
pub const CANDLE_CALLS: usize = 16;
