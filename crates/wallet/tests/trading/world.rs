//! A base chain whose every block a test chooses, with the token ledger after each.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use bitcoin::{Amount, BlockHash, OutPoint, Script, Transaction, TxMerkleNode, Txid};
use kestrel_basechain::FullNode;
use kestrel_chain::{BlockId, Bundle, Chain, Header, Params};
use kestrel_index::{BlockTable, Fingerprint, Index, Piece};
use kestrel_ledger::{Delta, Entry, MemoryLedger, Owner, View, apply};
use kestrel_messages::{Refusal, RelayedTags, Verdict};
use kestrel_traffic::{Block, History, Load, Payment, Recipe};
use kestrel_wallet::Parcel;
use kestrel_wallet::proofs::Proofs;
use kestrel_wallet::{Derivation, Indexed, Ledger, Network, Wallet};

pub const MARK: u8 = 0x4b;
pub const RING_KEYS: u32 = 50;

pub type Entries = Vec<(Fingerprint, u16)>;

/// A block, and all that nodes and providers make of it.
pub struct Applied {
    pub genesis_height: u32,
    pub chain: Chain,
    pub ledger: MemoryLedger,
    pub bundle: Bundle,
    pub delta: Delta,
    pub indexed: Indexed,
    pub transactions: Vec<Transaction>,
    /// The height up to which its world's providers certify blocks.
    pub certified: Rc<Cell<u32>>,
}

impl Applied {
    /// Of every transaction from position `from` on that spends or has a taproot output.
    pub fn proofs(&self, from: u32) -> Proofs {
        let all = Vec::from_iter(self.entries().into_iter().map(|(fingerprint, _)| fingerprint));
        self.indexed.proofs(&all, from).0
    }

    /// What its true table holds.
    pub fn entries(&self) -> Entries {
        BlockTable::of_checked(self.chain.id(), self.indexed.raw()).unwrap().entries().to_vec()
    }

    /// Adds a table of this block to an index that has its parent's.
    pub fn add_to(&self, index: &mut Index, entries: Entries) {
        let table = BlockTable::new(self.chain.id(), entries).unwrap();
        index.insert(Piece::of_table(&table, self.indexed.parent()));
        assert_eq!(index.settle(1, self.chain.id()).unwrap(), None);
    }
}

/// What a node shows.
#[derive(Clone)]
pub struct Shown {
    pub at: Rc<Applied>,
    pub synced: bool,
}

impl View for Shown {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.at.ledger.entry(outpoint)
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.header(height).map(|header| header.merkle_root)
    }

    fn genesis_height(&self) -> u32 {
        self.at.genesis_height
    }
}

impl Ledger for Shown {
    fn block(&self) -> BlockId {
        self.at.chain.id()
    }

    fn is_synced(&self) -> bool {
        self.synced
    }

    fn certified(&self) -> Option<BlockId> {
        self.at.chain.ancestor(self.at.certified.get().min(self.block().height)).map(Chain::id)
    }

    fn header(&self, height: u32) -> Option<Header> {
        self.at
            .chain
            .ancestor(height)
            .filter(|_| height >= self.at.genesis_height)
            .map(|block| *block.header())
    }

    fn recent_chain(&self) -> Option<&Chain> {
        Some(&self.at.chain)
    }

    fn entries_of(&self, owner: &Owner) -> Vec<(OutPoint, Entry)> {
        let owned = self.at.ledger.entries.iter().filter(|(_, entry)| entry.owner == *owner);
        owned.map(|(outpoint, entry)| (*outpoint, *entry)).collect()
    }
}

impl Shown {
    pub fn synced_for(self, answers: u32) -> Lapsing {
        Lapsing(self, answers.into())
    }
}

/// A node that says so many more times that it is synced, as one that falls asleep does.
pub struct Lapsing(Shown, Cell<u32>);

impl View for Lapsing {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.0.entry(outpoint)
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.0.merkle_root(height)
    }

    fn genesis_height(&self) -> u32 {
        self.0.genesis_height()
    }
}

impl Ledger for Lapsing {
    fn block(&self) -> BlockId {
        self.0.block()
    }

    fn is_synced(&self) -> bool {
        self.1.replace(self.1.get().saturating_sub(1)) > 0
    }

    fn certified(&self) -> Option<BlockId> {
        self.0.certified()
    }

    fn header(&self, height: u32) -> Option<Header> {
        self.0.header(height)
    }

    fn recent_chain(&self) -> Option<&Chain> {
        self.0.recent_chain()
    }

    fn entries_of(&self, owner: &Owner) -> Vec<(OutPoint, Entry)> {
        self.0.entries_of(owner)
    }
}

pub struct World {
    pub base: FullNode,
    pub network: Network,
    pub blocks: BTreeMap<BlockHash, Rc<Applied>>,
    /// The true tables of all of them.
    pub index: Index,
    builder: kestrel_traffic::World,
    /// Every transaction that the mempool has taken, parents first.
    pub sent: Vec<Transaction>,
    /// Every transaction that a provider or the mempool has been offered, each time.
    pub offered: Vec<Transaction>,
    /// The swaps that takers have signed, whether or not their makers did.
    pub proposed: Vec<Transaction>,
    /// The least that the mempool takes for a virtual byte, as when it is full.
    pub fee_floor: u64,
    /// Whether the mempool lets a transaction replace another, which Litecoin Core's default does not.
    pub replaces: bool,
    relayed: RelayedTags,
    time: u32,
    /// The seconds between blocks.
    spacing: u32,
    /// How many wallets have been started.
    runs: Cell<u64>,
    certified: Rc<Cell<u32>>,
}

impl World {
    pub fn new() -> Self {
        Self::with(Params::simulated(63, 2016), 63)
    }

    /// Its blocks are slow and so as easy as can be, but a few quick ones raise the difficulty.
    pub fn retargeting() -> Self {
        let mut world = Self::with(Params::simulated(63, 4), 400);
        world.mine(8);
        world
    }

    fn with(params: Params, spacing: u32) -> Self {
        let end_time = 1_800_000_000;
        let history =
            History { seed: 1, params, mark: MARK, live_outputs: 20, end_time, phases: vec![] };
        let mut network = Network::new([7; 32], "bcrt", MARK, 1).unwrap();
        // These tests restore thousands of times, and deriving keys would be most of their work.
        (network.ring_keys, network.far_keys) = (RING_KEYS, 20);
        network.derivation = Derivation(derive_once);
        let mut world = Self {
            base: FullNode::new(&history),
            network,
            blocks: BTreeMap::new(),
            index: Index::default(),
            builder: kestrel_traffic::World::new(&history),
            sent: Vec::new(),
            offered: Vec::new(),
            proposed: Vec::new(),
            fee_floor: 0,
            replaces: true,
            relayed: RelayedTags::default(),
            time: end_time,
            spacing,
            runs: Cell::new(0),
            certified: Rc::new(Cell::new(u32::MAX)),
        };
        while let Some(block) = world.builder.next_in_history() {
            world.apply(&block);
        }
        world
    }

    fn apply(&mut self, block: &Block) {
        let raw = block.raw();
        let bundle = Bundle::from_block(&raw, MARK).unwrap();
        let (mut ledger, mut delta) = (MemoryLedger::new(self.builder.genesis()), Delta::default());
        if block.chain.height() > 1 {
            let parent =
                Shown { at: self.blocks[&block.header().prev_blockhash].clone(), synced: true };
            delta = apply(&parent, block.chain.height(), &bundle).unwrap();
            ledger = parent.at.ledger.clone();
            ledger.commit(&delta);
        }
        let (chain, indexed) = (block.chain.clone(), Indexed::new(&raw).unwrap());
        let transactions = bitcoin::consensus::deserialize::<bitcoin::Block>(&raw).unwrap().txdata;
        let (genesis_height, certified) = (self.network.genesis_height, self.certified.clone());
        let applied = Applied {
            genesis_height,
            chain,
            ledger,
            bundle,
            delta,
            indexed,
            transactions,
            certified,
        };
        applied.add_to(&mut self.index, applied.entries());
        self.blocks.insert(applied.chain.hash(), applied.into());
    }

    /// Gives a wallet a run of its own, as its node would.
    pub fn start(&self, mut wallet: Wallet) -> Wallet {
        wallet.set_run(self.runs.replace(self.runs.get() + 1).to_le_bytes());
        wallet
    }

    /// From now on no higher block is certified, as when half of the roster are away.
    pub fn certify_up_to(&self, height: u32) {
        self.certified.set(height);
    }

    pub fn height(&self) -> u32 {
        self.base.tip().height()
    }

    pub fn shown(&self) -> Shown {
        self.shown_at(self.base.tip().height())
    }

    pub fn shown_at(&self, height: u32) -> Shown {
        Shown {
            at: self.blocks[&self.base.tip().ancestor(height).unwrap().hash()].clone(),
            synced: true,
        }
    }

    /// Does with a parcel what an honest provider does.
    pub fn submit(&mut self, Parcel { transactions, replaces, .. }: Parcel) -> Verdict {
        let versions = self.relayed.versions_of(&transactions, &replaces);
        let refusals = replaces.check(&transactions, &versions, &self.base).unwrap();
        let relay = |(tx, refusal): (Transaction, Option<Refusal>)| {
            if let Some(refusal) = refusal {
                self.offered.push(tx);
                return Err(refusal);
            }
            self.send(tx.clone()).map_err(|error| Refusal::of(&error, tx.vsize() as u64))?;
            self.relayed.note(&tx);
            Ok(())
        };
        let mut verdicts = Vec::from_iter(transactions.into_iter().zip(refusals).map(relay));
        verdicts.pop().unwrap().map_or_else(Verdict::Refused, |()| Verdict::Accepted)
    }

    /// Offers a transaction to the mempool, which gives its reason for refusing.
    pub fn send(&mut self, tx: Transaction) -> Result<(), String> {
        let txid = tx.compute_txid();
        self.offered.push(tx.clone());
        if self.base.pending(&txid).is_none() {
            self.check_fee_rate(&tx)?;
            if !self.replaces && self.has_pending_rival(&tx) {
                return Err("txn-mempool-conflict".into());
            }
            self.base.send_transaction(tx.clone()).map_err(|reject| reject.to_string())?;
        }
        self.note_sent(tx);
        Ok(())
    }

    /// A transaction may come again once the mempool has lost it, and a block must hold it only once.
    pub fn note_sent(&mut self, tx: Transaction) {
        if self.transaction(tx.compute_txid()).is_none() {
            self.sent.push(tx);
        }
    }

    fn has_pending_rival(&self, tx: &Transaction) -> bool {
        let pending = self.sent.iter().filter_map(|it| self.base.pending(&it.compute_txid()));
        let mut spent = pending.flat_map(|it| &it.input);
        spent.any(|it| tx.input.iter().any(|own| own.previous_output == it.previous_output))
    }

    /// Applies the floor, and the default `maxfeerate` of `sendrawtransaction`.
    fn check_fee_rate(&self, tx: &Transaction) -> Result<(), String> {
        let value = |from: OutPoint| {
            let parent = self.base.pending(&from.txid);
            let pending = parent.and_then(|it| it.output.get(from.vout as usize)).cloned();
            Some(pending.or_else(|| Some(self.base.utxo(&from, false)?.output))?.value)
        };
        let spent: Option<Amount> = tx.input.iter().map(|it| value(it.previous_output)).sum();
        let fee = spent.and_then(|it| it.checked_sub(tx.output.iter().map(|it| it.value).sum()));
        match fee.map(Amount::to_sat) {
            Some(fee) if fee < self.fee_floor * tx.vsize() as u64 => {
                Err("mempool min fee not met".into())
            }
            Some(fee) if fee > 10_000 * tx.vsize() as u64 => Err("max-fee-exceeded".into()),
            _ => Ok(()),
        }
    }

    /// The transactions on the chain that pay `script`.
    pub fn payments_to(&self, script: &Script) -> usize {
        let blocks = (2..=self.base.tip().height()).map(|height| self.shown_at(height).at);
        let pays = |tx: &&Transaction| tx.output.iter().any(|it| *it.script_pubkey == *script);
        blocks.map(|block| block.transactions.iter().filter(pays).count()).sum()
    }

    pub fn transaction(&self, txid: Txid) -> Option<&Transaction> {
        self.sent.iter().find(|tx| tx.compute_txid() == txid)
    }

    /// What a transaction spends, if it was ever proposed, offered or sent.
    pub fn inputs(&self, txid: Txid) -> Vec<OutPoint> {
        let mut all = self.proposed.iter().chain(&self.sent).chain(&self.offered);
        let found = all.find(|tx| tx.compute_txid() == txid);
        found.iter().flat_map(|tx| &tx.input).map(|input| input.previous_output).collect()
    }

    /// A transaction and its ancestors.
    pub fn ancestry(&self, txid: Txid) -> BTreeSet<Txid> {
        let (mut found, mut next) = (BTreeSet::new(), vec![txid]);
        while let Some(txid) = next.pop() {
            if found.insert(txid) {
                next.extend(self.inputs(txid).iter().map(|from| from.txid));
            }
        }
        found
    }

    /// The most ancestors or descendants that a transaction has in the mempool, itself included.
    pub fn longest_chain(&self) -> usize {
        let (mut ancestors, mut descendants) =
            (BTreeMap::<Txid, BTreeSet<Txid>>::new(), BTreeMap::new());
        for tx in self.sent.iter().filter(|tx| self.base.pending(&tx.compute_txid()).is_some()) {
            let parents = tx.input.iter().filter_map(|it| ancestors.get(&it.previous_output.txid));
            let own: BTreeSet<_> = parents.flatten().copied().chain([tx.compute_txid()]).collect();
            own.iter().for_each(|txid| *descendants.entry(*txid).or_insert(0) += 1);
            ancestors.insert(tx.compute_txid(), own);
        }
        ancestors.values().map(BTreeSet::len).chain(descendants.into_values()).max().unwrap_or(0)
    }

    /// Has the faucet pay `script`, and gives the output.
    pub fn pay(&mut self, script: &Script, sats: u64, tokens: u64) -> OutPoint {
        let txid = self.base.faucet(&[Payment { script: script.into(), sats, tokens }]).unwrap();
        self.note_sent(self.base.pending(&txid).unwrap().clone());
        OutPoint::new(txid, 0)
    }

    /// Mines `count` blocks, the first with all of the mempool.
    pub fn mine(&mut self, count: u32) {
        let pending = self.sent.iter().filter(|tx| self.base.pending(&tx.compute_txid()).is_some());
        self.mine_only(pending.cloned().collect());
        (1..count).for_each(|_| self.mine_only(Vec::new()));
    }

    /// Mines a block with just these, whatever the mempool holds. The block must be valid.
    pub fn mine_only(&mut self, include: Vec<Transaction>) {
        self.mine_on(self.base.tip().hash(), include);
    }

    /// Mines a block of an earlier run again.
    pub fn mine_at(&mut self, time: u32, include: Vec<Transaction>) {
        self.time = time - self.spacing;
        self.sent.extend(include.iter().cloned());
        self.mine_only(include);
    }

    /// Replaces the top `depth` blocks with one more, the first of which holds `include`.
    pub fn reorganise(&mut self, depth: u32, mut include: Vec<Transaction>) {
        let mut tip = self.shown_at(self.base.tip().height() - depth).block().hash;
        for _ in 0..=depth {
            tip = self.mine_on(tip, std::mem::take(&mut include));
        }
        assert_eq!(self.base.tip().hash(), tip);
    }

    /// Replaces the top `depth` blocks with the fewest empty ones that have more work. In a
    /// [retargeting](Self::retargeting) world those are far fewer.
    pub fn outweigh(&mut self, depth: u32) {
        let mut tip = self.shown_at(self.base.tip().height() - depth).block().hash;
        while self.base.tip().hash() != tip {
            self.time += self.spacing;
            tip = self.mine_dated(tip, self.blocks[&tip].chain.header().time + 1, Vec::new());
        }
    }

    fn mine_on(&mut self, parent: BlockHash, include: Vec<Transaction>) -> BlockHash {
        self.time += self.spacing;
        self.mine_dated(parent, self.time, include)
    }

    fn mine_dated(&mut self, parent: BlockHash, time: u32, include: Vec<Transaction>) -> BlockHash {
        let recipe =
            Recipe { salt: self.time.into(), include, ..Recipe::new(parent, time, Load::EMPTY) };
        let block = self.builder.build(&recipe).unwrap();
        self.base.submit(&block, u64::from(self.time) * 1000).expect("a valid block");
        self.apply(&block);
        block.chain.hash()
    }
}

/// The first key names the chain, and the place in it.
fn derive_once(indexes: Range<u32>, key: &(dyn Fn(u32) -> [u8; 32] + Sync)) -> Vec<[u8; 32]> {
    type Derived = BTreeMap<(Option<[u8; 32]>, usize), Vec<[u8; 32]>>;
    thread_local!(static DERIVED: RefCell<Derived> = RefCell::default());
    let name = (indexes.clone().next().map(key), indexes.len());
    DERIVED
        .with_borrow_mut(|it| it.entry(name).or_insert_with(|| indexes.map(key).collect()).clone())
}
