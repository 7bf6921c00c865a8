//! One limit order among rivals, crashes, disk images, repeats, lies and forks. Miners pick from all
//! that was ever sent, and each chain that they build is read without the wallet's help.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, TxOut};
use kestrel_ledger::{Entry, preview};
use kestrel_wallet::PreviewKey;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::trader::{Folder, send};

const AMOUNT: u64 = 300;
const LIMIT_EACH: u64 = 1_000;

struct Run {
    floor: Floor,
    rng: ChaCha8Rng,
    side: Side,
    order: Order,
    /// The height at which the order was placed.
    start: u32,
    /// How often the node has been started again.
    starts: u8,
    images: Vec<Folder>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let kinds = [
            (Side::Buy, RowKind::Live),
            (Side::Sell, RowKind::Live),
            (Side::Sell, RowKind::Standing),
        ];
        let (side, kind) = kinds[seed as usize % kinds.len()];
        let (tokens, each) =
            (rng.random_range(40..200), [900, 1_000, 1_100].choose(&mut rng).unwrap());
        let quote = Terms { side: side.opposite(), tokens: Tokens(tokens), price: tokens * each };
        let mut floor = Floor::with(3, Posting::new(quote, Tokens(10), 86_400));
        let to = floor.nodes[TAKER].trader.wallet.receive(false);
        for _ in 0..3 {
            floor.world.pay(&to.coin_script, rng.random_range(100_000..400_000), 0);
            floor.world.pay(&to.token_script, 546, rng.random_range(100..400));
        }
        for each in [800, 900, 1_000, 1_100].into_iter().filter(|_| side == Side::Buy) {
            let tokens = rng.random_range(30..160);
            floor.nodes[MAKER].trader.list(&mut floor.world, tokens, tokens * each);
        }
        floor.mine();
        floor.run(seconds(5.0));
        floor.nodes.iter_mut().for_each(|node| node.delay = seconds(0.1));
        let rest = Some(Rest { kind: Some(kind), ..Rest::default() });
        let order = Order { rest, ..limit_order(AMOUNT, AMOUNT * LIMIT_EACH) };
        let start = floor.world.base.tip().height();
        Self { floor, rng, side, order, start, starts: 0, images: Vec::new() }
    }

    /// Sends the order with its preview's key, which a node first checks in this way.
    fn post(&mut self) {
        let key = PreviewKey::default().issued([0; 8], [1; 8]).to_string();
        let taker = &mut self.floor.nodes[TAKER];
        if taker.trader.wallet.require_verifiable_key(&key, [self.starts; 8]).is_ok() {
            taker.trading.order(self.side, self.order.clone(), Some(key));
        }
    }

    fn step(&mut self) {
        let Self { floor, rng, .. } = self;
        let (rival, taker) = (rng.random_range(RIVAL..floor.nodes.len()), &mut floor.nodes[TAKER]);
        match rng.random_range(0..20) {
            0 => self.post(),
            1 => taker.is_sending ^= true,
            2 => taker.is_disk_full = true,
            3 | 4 => self.images.push(taker.trader.folder()),
            5 | 6 => {
                if let Some(image) = self.images.choose(rng).filter(|_| rng.random_bool(0.7)) {
                    taker.trader.put_back(&floor.world, image);
                }
                self.starts += 1;
                floor.restart_taker(100 + self.starts);
                floor.nodes[TAKER].trader.wallet.resume_all(0);
                floor.settle();
            }
            7 => {
                let sent =
                    Vec::from_iter(taker.trader.items().into_iter().filter_map(|it| it.txid));
                taker.trader.wallet.submitted(sent[0], Some("txn-mempool-conflict"));
            }
            8 => {
                let to = floor.nodes[MAKER].trader.wallet.receive(false).coin_address;
                let payment = send(&to, rng.random_range(1_000..400_000));
                let _ = floor.nodes[TAKER].trader.order(&mut floor.world, payment);
            }
            9 => floor.nodes[rival].providers = vec![Habit::Garbling],
            10 => floor.mine(),
            11 => {
                let depth = rng.random_range(0..=floor.world.base.tip().height() - self.start);
                self.fork(depth.min(3));
                self.floor.settle();
            }
            step => {
                let side = if step < 14 { self.side } else { self.side.opposite() };
                let (tokens, each) =
                    (rng.random_range(20..160), if side == Side::Buy { 1_200 } else { 700 });
                let (fee_rate, rest) = (Some(rng.random_range(5..30).into()), None);
                let order = Order { fee_rate, rest, ..limit_order(tokens, tokens * each) };
                floor.nodes[rival].trading.order(side, order, None);
            }
        }
        // A node saves before anything leaves it, also while its transactions are held up.
        for _ in 0..self.rng.random_range(0..12) {
            self.floor.turn(TAKER);
            self.floor.run(seconds(0.1));
            self.floor.nodes[TAKER].trader.save();
        }
    }

    fn transactions_up_to(&self, height: u32) -> Vec<Transaction> {
        (1..=height).flat_map(|at| self.floor.world.shown_at(at).at.transactions.clone()).collect()
    }

    /// Replaces `depth` blocks with any transactions that fit together, whatever their fees.
    fn fork(&mut self, depth: u32) {
        let kept = self.transactions_up_to(self.floor.world.base.tip().height() - depth);
        let inputs =
            |tx: &Transaction| Vec::from_iter(tx.input.iter().map(|it| it.previous_output));
        let mut mined = BTreeSet::from_iter(kept.iter().map(Transaction::compute_txid));
        let mut spent = BTreeSet::from_iter(kept.iter().flat_map(inputs));
        let (mut candidates, mut block) = (self.floor.world.offered.clone(), Vec::new());
        candidates.shuffle(&mut self.rng);
        while let Some(tx) = candidates.iter().find(|tx| {
            inputs(tx).iter().all(|from| mined.contains(&from.txid) && !spent.contains(from))
        }) {
            mined.insert(tx.compute_txid());
            spent.extend(inputs(tx));
            block.push(tx.clone());
        }
        self.floor.world.reorganise(depth, block);
    }

    /// Checks the order's limit in each swap on the chain and its amount in all, and gives what is traded.
    fn check(&self) -> u64 {
        let (world, own) = (&self.floor.world, self.floor.nodes[TAKER].trader.scripts());
        let all = self.transactions_up_to(world.base.tip().height());
        let by_txid = BTreeMap::from_iter(all.iter().map(|tx| (tx.compute_txid(), tx)));
        let held = |entries: &[(OutPoint, Entry)]| {
            let held = entries.iter().filter(|(_, entry)| own.contains(entry.owner.script()));
            held.map(|(_, entry)| i128::from(entry.amount.0)).sum::<i128>()
        };
        let (mut ledger, mut traded) = (world.shown_at(self.start).at.ledger.clone(), 0);
        for tx in &all[self.transactions_up_to(self.start).len()..] {
            let mark = Some(world.network.mark);
            let Ok(Ok(delta)) = preview(&ledger, self.start + 1, mark, tx) else { continue };
            ledger.commit(&delta);
            let tokens = held(&delta.created) - held(&delta.spent);
            let inputs = tx.input.iter().map(|input| input.previous_output);
            let inputs =
                Vec::from_iter(inputs.map(|at| by_txid[&at.txid].output[at.vout as usize].clone()));
            // The maker has the first input and pays no fee, so what it gains is the price.
            let is_maker = own.contains(&inputs[0].script_pubkey);
            let makers = |outputs: &[TxOut]| {
                let makers =
                    outputs.iter().filter(|it| own.contains(&it.script_pubkey) == is_maker);
                makers.map(|output| i128::from(output.value.to_sat())).sum::<i128>()
            };
            let paid = (makers(&tx.output) - makers(&inputs)) * if is_maker { -1 } else { 1 };
            assert!(tokens == 0 || paid <= tokens * i128::from(LIMIT_EACH), "{tokens} for {paid}");
            traded += if self.side == Side::Buy { tokens } else { -tokens };
        }
        assert!((0..=AMOUNT.into()).contains(&traded), "{traded} tokens are traded");
        traded as u64
    }
}

#[test]
fn no_chain_fills_a_limit_order_beyond_its_amount_or_its_limit() {
    let cases = u64::from(proptest::test_runner::Config::default().cases) / 4;
    let mut filled = [0; 3];
    for seed in 0..cases {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.post();
        let mut most = 0;
        for _ in 0..60 {
            run.step();
            most = most.max(run.check());
        }
        for _ in 0..6 {
            run.fork(run.floor.world.base.tip().height() - run.start);
            most = most.max(run.check());
        }
        filled[seed as usize % 3] += u64::from(most == AMOUNT);
    }
    assert!(filled.iter().all(|&count| count >= cases / 12), "only {filled:?} orders were filled");
}

#[test]
fn a_limit_orders_figures_are_the_chains_and_a_cancellation_at_any_moment_ends_it() {
    for seed in 0..u64::from(proptest::test_runner::Config::default().cases) / 4 {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.post();
        run.floor.run(seconds(10.0));
        for _ in 0..run.rng.random_range(1..20) {
            run.images.clear();
            run.step();
            let order = run.floor.own_order().order.unwrap();
            assert_eq!(order.confirmed, run.check().into());
            assert!(order.traded.0 + order.resting.0 + order.unplaced.0 <= AMOUNT.into());
        }
        let taker = &mut run.floor.nodes[TAKER];
        (taker.is_sending, taker.is_disk_full) = (false, false);
        run.floor.cancel_order();
        for _ in 0..3 {
            run.floor.run(STALLED_TIME);
            run.floor.mine();
            let (state, [_, open @ ..]) = run.floor.progress();
            assert!(state != State::Negotiating && open == [0, 0], "{state} with {open:?}");
        }
        let Floor { nodes, world, .. } = &mut run.floor;
        assert_eq!(nodes[TAKER].trader.balance(world).tokens.offered, Units(0));
    }
}
