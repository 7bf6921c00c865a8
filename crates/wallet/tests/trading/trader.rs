//! Drives a wallet as a node does, and audits it against the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::Duration;

use bitcoin::bip32::{ChildNumber, Xpub};
use bitcoin::secp256k1::Secp256k1;
use bitcoin::{OutPoint, ScriptBuf, Transaction};
use kestrel_chain::{Chain, MAX_PROOF_NODES, Prover, RUN_BLOCKS, Run, Statement, Txid, Verifier};
use kestrel_wallet::api::{Activity, Balance, Change, Kind, Outcome, RefusedPart, State, Units};
use kestrel_wallet::{
    Action, Error, Ledger, Offer, Order, Origin, ProviderKey, Quoting, Seed, Signer, Subject,
    Vault, Wallet,
};

use crate::providers::{Line, Provider};
use crate::world::{MARK, Shown, World};

pub const HONEST: ProviderKey = [1; 32];
pub const LIAR: ProviderKey = [2; 32];
pub const COIN: u64 = 1_000_000;
/// The least that the faucet puts in an output.
const CARRIER: u64 = 546;
pub const TOKENS: u64 = 1_000;

pub struct Trader {
    pub wallet: Wallet,
    pub writes: Vec<Vec<u8>>,
    number: u8,
    /// The last block that its node applied.
    pub applied: Chain,
    /// The first block that its provider has.
    first_block: u32,
}

/// A data folder: the wallet's writes, and the last block that its node applied.
pub struct Folder(Vec<Vec<u8>>, Chain);

pub fn send(to: &str, amount: u64) -> Action {
    Action::Send { to: to.into(), amount: Some(amount.into()) }
}

pub fn sell(tokens: u64, price: u64) -> Action {
    Action::Sell { tokens: tokens.into(), price: price.into(), seconds: None }
}

pub fn offer_of(item: &Activity) -> Offer {
    item.offer.as_ref().unwrap().text.as_ref().unwrap().parse().unwrap()
}

/// An item's token leg, proved or claimed. It never has both.
#[track_caller]
pub fn likely_tokens(item: &Activity) -> Option<Units> {
    assert_eq!(item.tokens.and(item.claimed_tokens), None);
    item.tokens.or(item.claimed_tokens)
}

/// Two traders, each with [`COIN`] and [`TOKENS`].
pub fn market() -> (World, Trader, Trader) {
    let mut world = World::new();
    let (first, second) = (Trader::funded(&mut world, 1), Trader::funded(&mut world, 2));
    let mut traders = [first, second];
    traders.iter_mut().for_each(|trader| trader.sync(&mut world));
    let [first, second] = traders;
    (world, first, second)
}

impl Trader {
    /// It takes bare keys, which spare most tests a preview.
    pub fn new(world: &mut World, number: u8) -> Self {
        Self::undeclared(world, number).declared(world)
    }

    fn declared(mut self, world: &World) -> Self {
        self.wallet.declare_only_copy(&world.shown()).unwrap();
        self.save();
        self
    }

    /// A wallet as it is made, which its owner has not called the only copy.
    pub fn undeclared(world: &mut World, number: u8) -> Self {
        let mut trader =
            Self::with(world, number, Origin::New { height: world.base.tip().height() });
        trader.sync(world);
        trader
    }

    pub fn funded(world: &mut World, number: u8) -> Self {
        Self::new(world, number).with_funds(world)
    }

    /// The same with a passphrase, so that it can be locked. A restart locks it too.
    pub fn lockable(world: &mut World, number: u8) -> Self {
        let origin = Origin::New { height: world.base.tip().height() };
        let mut trader = Self::with(world, number, origin);
        let vault = Vault::seal(&trader.seed(), "secret", 8, [number; 24]).unwrap();
        trader.wallet =
            Wallet::create(world.network, vault, Signer::new(&trader.seed(), 1), origin);
        trader.sync(world);
        trader.declared(world).with_funds(world)
    }

    pub fn unlock(&mut self) {
        self.wallet.unlock(Signer::new(&self.seed(), 1)).unwrap();
    }

    pub fn with_funds(self, world: &mut World) -> Self {
        let mut trader = self;
        let to = trader.wallet.receive(false);
        world.pay(&to.coin_script, COIN, 0);
        world.pay(&to.token_script, CARRIER, TOKENS);
        world.mine(1);
        trader.sync(world);
        trader
    }

    /// The same seed on a machine that has seen no block, whose provider has pruned those below
    /// `first_block`.
    pub fn restored(&self, world: &mut World, first_block: u32) -> Self {
        let mut trader = self.restored_unsynced(world, first_block);
        trader.sync(world);
        trader
    }

    pub fn restored_unsynced(&self, world: &World, first_block: u32) -> Self {
        Self { first_block, ..Self::with(world, self.number, Origin::Restored) }
    }

    /// Its descriptors alone, on a machine that has seen no block.
    pub fn watched(&self, world: &mut World) -> Self {
        let wallet = world.start(
            Wallet::watch(world.network, &self.wallet.info().descriptors.join("\n")).unwrap(),
        );
        let mut trader =
            Self { wallet, writes: Vec::new(), applied: world.base.tip().clone(), ..*self };
        trader.sync(world);
        trader
    }

    /// Its provider has every block again, which the next [`Trader::sync`] finds out.
    pub fn unprune(&mut self) {
        self.first_block = 0;
    }

    /// A backup made now, restored on a machine that will see only the blocks to come.
    pub fn backed_up(&self, world: &World) -> Self {
        let wallet = world.start(Wallet::restore(world.network, &self.writes).unwrap());
        let (writes, applied) = (self.writes.clone(), world.base.tip().clone());
        let mut copy = Self { wallet, writes, number: self.number, applied, first_block: 0 };
        copy.save();
        copy
    }

    /// A copy of its data folder, which nothing tells that it is one.
    pub fn copied(&self, world: &World) -> Self {
        let wallet = world.start(Wallet::open(world.network, &self.writes).unwrap());
        Self {
            wallet,
            writes: self.writes.clone(),
            number: self.number,
            applied: self.applied.clone(),
            first_block: 0,
        }
    }

    /// Adds a write with one record, given as its number and its fields.
    pub fn append_record(&mut self, record: &impl serde::Serialize) {
        self.save();
        self.writes.push(postcard::to_stdvec(&(2u8, vec![record])).unwrap());
    }

    pub fn folder(&self) -> Folder {
        Folder(self.writes.clone(), self.applied.clone())
    }

    pub fn put_back(&mut self, world: &World, Folder(writes, applied): &Folder) {
        (self.writes, self.applied) = (writes.clone(), applied.clone());
        self.restart_paused(world);
    }

    /// The transaction that cancels an item. It is sent nowhere.
    pub fn cancellation(mut self, world: &World, id: u64) -> Transaction {
        self.wallet.place(&world.shown(), 0, &Action::Cancel(id).into()).unwrap();
        self.save();
        std::iter::from_fn(|| self.wallet.poll_send()).last().unwrap().transactions.pop().unwrap()
    }

    pub fn seed(&self) -> Seed {
        Seed::from_entropy([self.number; 16])
    }

    pub fn with(world: &World, number: u8, origin: Origin) -> Self {
        let seed = Seed::from_entropy([number; 16]);
        let vault = Vault::seal(&seed, "", 0, [number; 24]).unwrap();
        let wallet =
            world.start(Wallet::create(world.network, vault, Signer::new(&seed, 1), origin));
        Self {
            wallet,
            writes: Vec::new(),
            number,
            applied: world.base.tip().clone(),
            first_block: 0,
        }
    }

    /// Loses all that was not saved.
    /// The quotes go on, as they do after a failed save or once their owner has resumed them.
    pub fn restart(&mut self, world: &World) {
        let session = self.wallet.quote_session().clone();
        self.restart_paused(world);
        self.wallet.continue_quote_session(session);
    }

    pub fn restart_paused(&mut self, world: &World) {
        self.wallet = world.start(Wallet::open(world.network, &self.writes).unwrap());
    }

    pub fn save(&mut self) {
        let write = |bytes: &[u8]| {
            self.writes.push(bytes.to_vec());
            Ok::<_, Infallible>(())
        };
        let Ok(()) = self.wallet.save(write);
    }

    /// Saves, then sends.
    pub fn flush(&mut self, world: &mut World) {
        self.save();
        while let Some(parcel) = self.wallet.poll_send() {
            self.wallet.submitted(parcel.txid, world.submit(parcel));
            // A verdict may change an item, and nothing more is sent until that is saved.
            self.save();
        }
    }

    /// Shows the wallet each block up to `shown`.
    pub fn observe(&mut self, world: &World, shown: &Shown) {
        let tip = &shown.at.chain;
        for height in self.applied.fork_point(tip).unwrap().height() + 1..=tip.height() {
            let block = &world.blocks[&tip.ancestor(height).unwrap().hash()];
            self.wallet.observe(block.chain.id(), &block.bundle, &block.delta);
        }
        self.applied = tip.clone();
    }

    /// Shows the wallet the next blocks as they come in a proven run, with no Merkle branches.
    pub fn observe_by_proof(&mut self, world: &World) {
        struct Trusted;
        impl Prover for Trusted {
            fn max_nodes(&self) -> usize {
                MAX_PROOF_NODES
            }
            fn proof_bytes(&self, _: usize) -> usize {
                0
            }
            fn prove(&self, _: &Statement, _: &[Vec<Txid>]) -> Vec<u8> {
                vec![0]
            }
        }
        impl Verifier for Trusted {
            fn accepts(&self, _: &Statement, _: &[u8]) -> bool {
                true
            }
        }
        let heights = (1..=RUN_BLOCKS).map(|step| self.applied.height() + step);
        let blocks = Vec::from_iter(
            heights.map(|it| &world.blocks[&world.base.tip().ancestor(it).unwrap().hash()]),
        );
        let bundles = Vec::from_iter(blocks.iter().map(|block| block.bundle.clone()));
        self.applied = blocks[blocks.len() - 1].chain.clone();
        let wire = Run::encode(MARK, &bundles, Some(&Trusted)).unwrap();
        let run = Run::verify(self.applied.hash(), MARK, wire, &Trusted).unwrap();
        assert!(run.blocks()[0].rests_on_proof());
        for (block, proven) in blocks.iter().zip(run.blocks()) {
            self.wallet.observe(block.chain.id(), proven, &block.delta);
        }
    }

    /// Jumps to the tip, as a node does from a release snapshot.
    pub fn skip(&mut self, world: &World) {
        self.applied = world.base.tip().clone();
    }

    /// Searches with one provider, which proves what `tells` lets it.
    pub fn search(&mut self, world: &World, provider: ProviderKey, tells: bool) {
        self.search_to(world, provider, tells, u32::MAX);
    }

    pub fn search_to(&mut self, world: &World, provider: ProviderKey, tells: bool, height: u32) {
        self.search_some(world, provider, |_| tells, height);
    }

    /// The same with a provider that proves only the blocks at some heights.
    pub fn search_some(
        &mut self,
        world: &World,
        provider: ProviderKey,
        tells: impl Fn(u32) -> bool,
        height: u32,
    ) {
        let shown = world.shown();
        while Subject::is_at(&self.wallet, &shown)
            && let next = self.wallet.progress().cursor(&provider) + 1
            && next <= height.min(world.height())
            && !self.wallet.progress().lacks_next(&provider)
        {
            if tells(next) {
                self.wallet.read_block(&shown, next, &world.shown_at(next).at.indexed).unwrap();
            }
            // What the block has brought may have sent the search back.
            if self.wallet.progress().cursor(&provider) + 1 == next {
                self.wallet.passed(provider, next);
            }
        }
    }

    pub fn sync(&mut self, world: &mut World) {
        self.observe(world, &world.shown());
        let provider = Provider::pruned(self.first_block.min(world.base.tip().height()));
        let (mut line, time) = (Line::to([provider]), Duration::from_secs(120));
        line.run((world, &world.shown()), &mut self.wallet, time, |_| {});
        self.flush(world);
    }

    pub fn order(&mut self, world: &mut World, order: impl Into<Order>) -> Result<Activity, Error> {
        let outcome = self.wallet.place(&world.shown(), 1_800_000_000, &order.into());
        self.flush(world);
        let Outcome::Placed(item) = outcome? else { panic!("a dry run") };
        self.wallet.activity(item.id)
    }

    /// Places an order that the mempool must take.
    #[track_caller]
    pub fn place(&mut self, world: &mut World, order: impl Into<Order>) -> Activity {
        let item = self.order(world, order).unwrap();
        assert_eq!(item.rejected, None);
        item
    }

    /// Places an order that goes straight to the miner, and so replaces whatever it outbids there.
    #[track_caller]
    pub fn overbid(&mut self, world: &mut World, order: impl Into<Order>) -> Activity {
        let outcome = self.wallet.place(&world.shown(), 1_800_000_000, &order.into());
        let Ok(Outcome::Placed(item)) = outcome else { panic!("{outcome:?}") };
        self.save();
        let mut parcels = std::iter::from_fn(|| self.wallet.poll_send());
        let parcel = parcels.find(|parcel| Some(parcel.txid) == item.txid || item.offer.is_some());
        let parcel = parcel.unwrap();
        parcel.transactions.into_iter().for_each(|tx| world.send(tx).unwrap());
        self.wallet.submitted(parcel.txid, None);
        self.flush(world);
        self.wallet.activity(item.id).unwrap()
    }

    /// Offers tokens, and mines the split. If a swap holds up its coins, that is mined first.
    pub fn list(&mut self, world: &mut World, tokens: u64, price: u64) -> (u64, Offer) {
        let lines = self.wallet.balance(&world.shown()).map(|it| it.coin);
        if lines.is_ok_and(|coin| coin.swappable > coin.spendable) {
            world.mine(1);
            self.sync(world);
        }
        let item = self.place(world, sell(tokens, price));
        world.mine(1);
        self.sync(world);
        (item.id, offer_of(&item))
    }

    pub fn state(&self, id: u64) -> State {
        self.wallet.activity(id).unwrap().state
    }

    pub fn items(&self) -> Vec<Activity> {
        self.wallet.history(None, usize::MAX, false).items
    }

    /// What the chain alone tells of each item, in an order that does not depend on how it was learnt.
    pub fn facts(&self) -> Vec<String> {
        let fact = |item: Activity| {
            let tokens = likely_tokens(&item);
            let Activity { kind, state, txid, coin, fee, offer, .. } = item;
            let offer = offer.map(|offer| (offer.outpoint, offer.open));
            format!("{kind} {state} {txid:?} {tokens:?} {coin:?} {fee:?} {offer:?}")
        };
        let mut facts: Vec<_> = self.items().into_iter().map(fact).collect();
        facts.sort();
        facts
    }

    /// Checks that a client which only follows the events has each item's state.
    #[track_caller]
    pub fn audit_events(&self) {
        let told =
            self.wallet.events(0).unwrap().into_iter().filter_map(|event| match event.change {
                Change::Activity { id, state, .. } => Some((id, state)),
                Change::Reorganisation { .. } => None,
            });
        let states: BTreeMap<_, _> =
            self.items().iter().map(|item| (item.id, item.state)).collect();
        let told: BTreeMap<_, _> = told.collect();
        assert_eq!(told, states);
    }

    /// Its lines must add up, also during a search.
    pub fn balance(&mut self, world: &World) -> Balance {
        let balance = self.wallet.balance(&world.shown()).unwrap();
        let Balance { tokens, coin, .. } = &balance;
        let sum = |lines: &[Units]| lines.iter().map(|line| line.0).sum::<i128>();
        assert_eq!(
            sum(&[tokens.total, tokens.pending]),
            sum(&[
                tokens.spendable,
                tokens.waiting,
                tokens.offered,
                tokens.detached,
                tokens.maturing,
                tokens.pruned
            ])
        );
        let lines = sum(&[coin.spendable, coin.waiting, coin.with_tokens, coin.maturing]);
        assert!(coin.total.is_none() || coin.found.0 + coin.pending.0 == lines, "{coin:?}");
        let is_one_figure = coin.found_at == Some(coin.block);
        assert!(coin.total.is_none_or(|total| total == coin.found || !is_one_figure), "{coin:?}");
        balance
    }

    /// Syncs, checks the balances against the chain and the history against the balances, and gives
    /// the tokens and the base coin, without the little that carries the first tokens.
    #[track_caller]
    pub fn audit(&mut self, world: &mut World) -> (i128, i128) {
        self.audit_with(world, &[])
    }

    /// The same for a restore, with each token amount that it calls unknown taken from the `original`
    /// items, or else from its claim.
    #[track_caller]
    pub fn audit_with(&mut self, world: &mut World, original: &[Activity]) -> (i128, i128) {
        self.sync(world);
        self.audit_events();
        let reopened = Wallet::open(world.network, &self.writes).unwrap();
        reopened.events_after(self.wallet.cursor()).expect("a restart keeps the events' cursors");
        let (shown, scripts) = (world.shown(), self.scripts());
        self.wallet.balance(&shown).expect("the search has passed every missed block");
        let Balance { block, tokens, coin, .. } = self.balance(world);
        let coin_total = coin.total.unwrap_or_else(|| panic!("{:?}", coin.unknown));
        assert_eq!((block, coin.block), (shown.block(), shown.block()));

        let entries =
            shown.at.ledger.entries.values().filter(|entry| scripts.contains(entry.owner.script()));
        assert_eq!(tokens.total, entries.map(|entry| entry.amount.0).sum::<u64>().into(), "tokens");
        let outpoints = world.sent.iter().flat_map(|tx| {
            let (txid, outputs) = (tx.compute_txid(), (0..).zip(&tx.output));
            let own = outputs.filter(|(_, output)| scripts.contains(&output.script_pubkey));
            own.map(move |(vout, output)| (OutPoint::new(txid, vout), output.value.to_sat()))
        });
        let unspent = outpoints.filter(|(outpoint, _)| world.base.utxo(outpoint, false).is_some());
        assert_eq!(coin_total, unspent.map(|(_, value)| value).sum::<u64>().into(), "base coin");

        // A wallet that was never restored has signed or replayed its transactions, and needs no claims.
        let (mut items, is_restored) = (self.items(), self.wallet.info().restored);
        for item in items.iter_mut().filter(|item| item.tokens.is_none()) {
            let claim = item.claimed_tokens.filter(|_| is_restored);
            item.tokens = original
                .iter()
                // A cancelled item names its cancellation, and has the legs that it would have had.
                .find(|it| (it.txid, it.block, it.state) == (item.txid, item.block, item.state))
                .and_then(|it| it.tokens)
                .or(claim);
        }
        let done =
            || items.iter().filter(|item| matches!(item.state, State::Confirmed | State::Final));
        assert_eq!(
            Units(done().map(|item| item.tokens.unwrap().0).sum()),
            tokens.total,
            "{items:#?}"
        );
        // The items' fees include those that are expected, as `pending` does.
        let fees: i128 = items.iter().filter_map(|item| item.fee).map(|fee| fee.0).sum();
        let moved: i128 = done().map(|item| item.coin.unwrap().0).sum();
        let mut possible = BTreeSet::from([moved - fees]);
        for item in items.iter().filter(|item| item.block.is_none()) {
            let Some(Units(leg)) = item.coin else { continue };
            let is_in_mempool = item.txid.is_some_and(|it| world.base.pending(&it).is_some());
            let is_swap = matches!(item.kind, Kind::Buy | Kind::Sell);
            let counts: &[i128] = match item.state {
                State::Negotiating | State::Cancelled | State::Conflicted => &[0],
                State::Signed if item.offer.is_some() => &[0],
                State::Pending if is_swap && item.rejected.is_some() => &[0],
                State::Pending if is_in_mempool => &[1],
                // Nothing outside the wallet tells whether it still expects one of these.
                _ => &[0, 1],
            };
            possible =
                possible.iter().flat_map(|sum| counts.iter().map(move |n| sum + n * leg)).collect();
        }
        assert!(possible.contains(&(coin_total.0 + coin.pending.0)), "{coin:?} {items:#?}");
        if coin.pending == Units(0) {
            // Nothing is pending also when unmined swaps and payments cancel out.
            let unmined: i128 =
                expected(world, &items).iter().map(|item| item.coin.unwrap().0).sum();
            assert_eq!(Units(moved + unmined - fees), coin_total, "{items:#?}");
        }
        for item in items.iter().filter(|item| item.kind == Kind::Reattach) {
            assert_eq!(item.received, [], "recovered tokens are no deposit");
        }
        (tokens.total.0, coin_total.0 - i128::from(CARRIER))
    }

    /// The wallet's scripts, derived from its descriptors without its help.
    pub fn scripts(&self) -> &'static BTreeSet<ScriptBuf> {
        static DERIVED: [OnceLock<BTreeSet<ScriptBuf>>; 256] = [const { OnceLock::new() }; 256];
        DERIVED[usize::from(self.number)].get_or_init(|| self.derive_scripts())
    }

    fn derive_scripts(&self) -> BTreeSet<ScriptBuf> {
        let secp = Secp256k1::verification_only();
        let branch = |descriptor: String| {
            let (_, keys) = descriptor.split_once(']').unwrap_or(("", &descriptor[3..]));
            let mut parts = keys.split_once("/*").unwrap().0.split('/');
            let child =
                |key: Xpub, index| key.ckd_pub(&secp, ChildNumber::Normal { index }).unwrap();
            let root = parts.next().unwrap().parse().unwrap();
            let xpub = parts.fold(root, |key, step| child(key, step.parse().unwrap()));
            (0..100)
                .map(|index| ScriptBuf::new_p2tr(&secp, child(xpub, index).to_x_only_pub(), None))
                .collect::<Vec<_>>()
        };
        self.wallet.info().descriptors.into_iter().flat_map(branch).collect()
    }
}

/// The unmined items that count in `pending`: payments, swaps, and the deposits that those rest on.
fn expected<'a>(world: &World, items: &'a [Activity]) -> Vec<&'a Activity> {
    // A payment goes on if providers have taken it and have refused its cancellation. It then lists its fee.
    let is_uncancelled = |item: &Activity| {
        item.state == State::Cancelling
            && item.refusal.as_ref().is_some_and(|it| it.of == RefusedPart::Cancellation)
            && item.rejected.is_none()
            && item.paused.is_none()
            && item.fee > Some(Units(0))
    };
    let is_open = |item: &&Activity| {
        let is_open = matches!(item.state, State::Signed | State::Pending | State::Reorged);
        item.offer.is_none() && item.order.is_none() && (is_open || is_uncancelled(item))
    };
    let orders = || items.iter().filter(is_open).filter(|it| it.kind != Kind::Receive);
    let inputs = |item: &Activity| world.inputs(item.txid.unwrap());
    let is_refused_swap =
        |item: &Activity| item.rejected.is_some() && matches!(item.kind, Kind::Buy | Kind::Sell);
    // The other side of a stalled swap may have put its coins into a later one.
    let is_overtaken = |item: &Activity| {
        let mut later = orders().filter(|it| it.id > item.id && !is_refused_swap(it));
        item.state == State::Signed
            && later.any(|it| inputs(it).iter().any(|from| inputs(item).contains(from)))
    };
    // A refused payment counts, unless the mempool lacks its parent or holds its rival.
    let is_shut_out = |item: &Activity| {
        item.rejected.is_some() && inputs(item).iter().any(|it| world.base.utxo(it, true).is_none())
    };
    // The fee is unknown if other software signed it. An item that is paused says why it is stuck.
    // An item that lists a fee always counts.
    let is_lost = |it: &&Activity| {
        let is_stuck =
            || is_refused_swap(it) || is_overtaken(it) || is_shut_out(it) || it.paused.is_some();
        it.fee.is_none_or(|fee| fee == Units(0) && is_stuck())
    };
    let lost: BTreeSet<_> = orders().filter(is_lost).filter_map(|it| it.txid).collect();
    let chains = orders().map(|item| world.ancestry(item.txid.unwrap()));
    let counted: BTreeSet<_> = chains.filter(|it| it.is_disjoint(&lost)).flatten().collect();
    items.iter().filter(is_open).filter(|it| counted.contains(&it.txid.unwrap())).collect()
}

pub fn quoting(quoting: Quoting, key: Option<&str>) -> Order {
    Order { key: key.map(String::from), ..Action::Quote(quoting.into()).into() }
}
