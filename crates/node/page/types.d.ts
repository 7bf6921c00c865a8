// The parts of the node's replies that the page reads. /v1/openapi.json describes them in full.

/** A whole number of the smallest unit. It can exceed what a `number` holds exactly. */
type Units = string;
type Asset = "token" | "coin";
type Side = "buy" | "sell";

interface Block {
  hash: string;
  height: number;
}

interface Status {
  state: "synced" | "unsynced" | "conflict";
  reason: string;
  code: string;
  cursor: string;
  block: Block;
  target: Block;
  catch_up: { from: number; height: number; goal: number; seconds_left: number | null } | null;
  waiting_for: string[];
  clock_offset_s: number;
  relaying: boolean;
  reach_reason: string;
  metered: boolean;
  traffic: { received_bytes: number; sent_bytes: number };
  release_warning: string | null;
  network: string;
  version: string;
  update: { version: string; installed: string; text: string } | null;
}

interface Provider {
  id: number;
  name: string;
  key: string;
  standing: string;
  checking: boolean;
  reason: string;
  tip: Block | null;
  fork_height: number | null;
  heard_ms_ago: number | null;
  dissents: Block[];
  overruled: boolean;
  blame: { reason: string; evidence: object; count: number; until_unix: number } | null;
}

interface Providers {
  state: Status["state"];
  block: Block;
  target: Block;
  providers: Provider[];
}

interface UnsignedOrder {
  unsigned: number;
  title: string;
  action: string;
  tokens: Units;
  coin: Units;
  carriers: Units;
  fee: Units;
  to: string | null;
  payees: Payee[];
  psbts: string[];
  stale: string | null;
}

interface WalletInfo {
  watch_only: boolean;
  encrypted: boolean;
  locked: boolean;
  locks_at: number | null;
  held: boolean;
  words_backed_up: boolean;
  has_extension: boolean;
  offers_without_reserve: number[];
  stuck: number[];
  restored: boolean;
  other_copy: string | null;
  takes_bare_keys: boolean;
  scanned: number;
  rescanning_from: number | null;
  gaps: string[];
  fee_rate: number;
  descriptors: string[];
  old_descriptors: boolean;
}

interface Seed {
  words: string;
  has_extension: boolean;
}

type Holding = Record<"spendable" | "swappable" | "waiting" | "maturing" | "pending", Units>;

interface Balance {
  block: Block;
  certified: Block | null;
  tokens: Holding & Record<"total" | "offered" | "detached" | "pruned", Units>;
  coin: Holding & {
    block: Block;
    total: Units | null;
    unknown: string | null;
    found: Units;
    found_at: Block;
    with_tokens: Units;
    unheard_providers: number;
  };
  offer_reserves: Units;
  outside_ring: number;
  deposits: {
    tokens: Units;
    coin: Units | null;
    sweeping: Record<"tokens" | "coin", Units>;
  } | null;
  counted_from: number;
  not_counted: string | null;
  waiting_for?: string[];
  unheard?: string[];
}

interface Addresses {
  token_address: string;
  coin_address: string;
  token_index: number | null;
  coin_index: number | null;
  token_reused: boolean;
  coin_reused: boolean;
}

interface Payee {
  to: string;
  amount: Units;
}

interface Deposit {
  address: string;
  label: string | null;
  tokens: Units | null;
  claimed_tokens: Units | null;
  coin: Units;
}

interface Unmined {
  unverified: Deposit[] | null;
  warning: string;
  answered: number;
  held_by: number;
  item: number | null;
}

interface PaymentLink {
  link: string;
  address: string;
  asset: Asset;
  amount: Units | null;
  label: string | null;
  message: string | null;
  qr: string[] | null;
}

interface Advice {
  unit_price: number | null;
  warnings: string[];
}

interface Preview extends Advice {
  payees: Payee[];
  block: Block;
  tokens: Units;
  coin: Units;
  carriers: Units;
  fee: Units;
  fee_rate: number;
  to: string | null;
  agreed: object;
  key: string;
  fee_budget: Units | null;
  crosses: boolean;
  fills: number | null;
  total_fee: Units | null;
}

interface Activity {
  id: number;
  label: string | null;
  to_label: string | null;
  received: Deposit[];
  payees: Payee[];
  batch: number[];
  kind: "receive" | "send" | "buy" | "sell" | "reattach" | "detach" | "unknown" | "order";
  state:
    | "negotiating"
    | "signed"
    | "pending"
    | "confirmed"
    | "final"
    | "reorged"
    | "conflicted"
    | "cancelling"
    | "cancelled";
  time: number;
  traded_at: number | null;
  block: Block | null;
  depth: number | null;
  certified: boolean;
  txid: string | null;
  tokens: Units | null;
  claimed_tokens: Units | null;
  coin: Units | null;
  carriers: Units;
  fee: Units | null;
  fee_if_mined: Units | null;
  to: string | null;
  offer: {
    text: string | null;
    open: boolean;
    outpoint: string;
    ends: number | null;
    end_held_by: number | null;
  } | null;
  expires: number | null;
  ran_out: boolean;
  payee_paid_by: string | null;
  refusal: {
    of: "order" | "bump" | "cancellation";
    reason: string;
    fee_to_beat: Units | null;
    fee_rate_needed: number | null;
  } | null;
  paused: string | null;
  stuck: {
    blocks: number;
    remedy: "bump" | "cancel";
    item: number;
    fee_rate: number | null;
  } | null;
  quote: number | null;
  purpose: "split" | "merge" | "migration" | "bump" | "sweep" | null;
  raises: number | null;
  raised_by: number[];
  order: LimitOrder | null;
  part_of: number | null;
  live: { least: Units; least_fee_rate: number; fee_budget: Units; needs_resume: boolean } | null;
}

interface Output {
  outpoint: string;
  address: string;
  label: string | null;
  tokens: Units;
  coin: Units;
  confirmed: boolean;
  state: "spendable" | "swappable" | "waiting" | "offered" | "maturing" | "stranded";
}

interface Outputs {
  block: Block;
  outputs: Output[];
  incomplete: string | null;
}

interface Activities {
  block: Block | null;
  incomplete_from: number | null;
  incomplete: string | null;
  unknown: string | null;
  items: Activity[];
  next: number | null;
  cursor: string;
}

interface Notice {
  what:
    "received" | "bought" | "sold" | "spent" | "mined" | "undone" | "failed" | "stuck" | "ran_out";
  text: string;
  item: Activity;
}

interface News {
  notices: Notice[];
  more: boolean;
  incomplete: string | null;
  cursor: string;
}

interface BookRow {
  id: string;
  offer: string | null;
  kind: "standing" | "live";
  tokens: Units;
  least: Units;
  price: Units;
  unit_price: number;
  lasting_id: string;
  own: boolean;
  least_fee_rate: number | null;
}

interface Book {
  block: Block;
  complete: boolean;
  ask_count: number;
  bid_count: number;
  asks: BookRow[];
  bids: BookRow[];
}

interface Trade {
  block: Block;
  time: number;
  tokens: Units;
  price: Units;
  unit_price: number;
}

interface Trades {
  lacks_below: number | null;
  trades: Trade[];
  next: string | null;
}

type Trust = "verified" | "unverified" | "unknown";

interface Candle extends Record<"open" | "high" | "low" | "close" | "trades", number | null> {
  time: number;
  state: Trust;
  tokens: Units | null;
  coin: Units | null;
}

interface PriceBasis {
  block: Block;
  synced: boolean;
  complete: boolean;
  reported_by: string[];
}

interface Candles extends PriceBasis {
  interval: string;
  candles: Candle[];
  total: Candle;
}

interface Ticker extends PriceBasis {
  last: { unit_price: number; time: number; state: Trust } | null;
  day: Candle;
  change_percent: number | null;
}

interface LimitOrder {
  side: Side;
  tokens: Units;
  limit: Units;
  standing: boolean;
  ends: number | null;
  end_held_by: number | null;
  traded: Units;
  confirmed: Units;
  price: Units | null;
  resting: Units;
  listed: Units;
  unplaced: Units;
  fee: Units | null;
  parts: number[];
}

interface Resting {
  kind: "live" | "standing";
  tokens: Units;
  price: Units;
  lots: number;
  fee: Units;
  ending_fee: Units;
  ends: number | null;
}

interface Traded extends Advice {
  block: Block;
  tokens: Units;
  price: Units;
  fee: Units;
  max_fee: Units;
  fee_rate: number;
  limit: Units;
  bound: Units | null;
  fills: { tokens: Units; price: Units | null; item: Activity | null }[];
  agreed: object[];
  key: string;
  skipped: string[];
}

/** What an element may hold. A string is always text; the empty values hold a place and show nothing. */
type Child = Node | string | false | null | undefined | Child[];

interface Monitored {
  listed: boolean;
  online: boolean;
  target: Block;
  indexed: Block | null;
  providers: MonitoredProvider[];
}

interface MonitoredProvider {
  name: string;
  standing: Provider["standing"];
  tip: Block | null;
  outage: "unheard" | "behind" | "late" | "replaying" | null;
  outage_s: number | null;
  index: "unproved" | "lacking" | null;
  version: string | null;
  delay_ms: number | null;
  uptime: number | null;
  drop_command: string | null;
}

interface Grant {
  name: string;
  scope: "read" | "receive" | "trade";
  bounds: {
    buy_at_most: Units | null;
    sell_at_least: Units | null;
    per: Units | null;
    daily_fees: Units;
  } | null;
}

interface Pairing {
  link: string;
  qr: string[];
  fingerprint: string;
  seconds: number;
}
