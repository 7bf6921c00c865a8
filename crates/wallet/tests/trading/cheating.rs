//! A counterparty that cheats. In each case the honest side refuses, or ends with what it had or
//! with what it agreed to: it never gives without getting.

use bitcoin::{OutPoint, Psbt, ScriptBuf, Sequence, Transaction, TxOut, WPubkeyHash, hashes::Hash};
use kestrel_ledger::{Tokens, find_nonce};
use kestrel_wallet::api::{State, Units};
use kestrel_wallet::{Action, Error, Offer, Order, Posting, Share, Side, Stalled, Terms};

use crate::cheat::{Cheat, build, input, output, payload, prevout};
use crate::trader::{COIN, TOKENS, Trader, market, send};
use crate::world::{MARK, World};

const PRICE: u64 = 50_000;
const BUY: Terms = Terms { side: Side::Buy, tokens: Tokens(400), price: PRICE };
const UNTOUCHED: (i128, i128) = (TOKENS as i128, COIN as i128);

struct Table {
    world: World,
    honest: Trader,
    rogue: Trader,
    cheat: Cheat,
    /// One of the rogue's scripts.
    pocket: ScriptBuf,
}

impl Table {
    fn new() -> Self {
        let (world, honest, mut rogue) = market();
        let (cheat, pocket) = (Cheat::new(&rogue), rogue.wallet.receive(false).coin_script);
        Self { world, honest, rogue, cheat, pocket }
    }

    fn mine(&mut self, blocks: u32) {
        self.world.mine(blocks);
        self.rogue.sync(&mut self.world);
        self.honest.sync(&mut self.world);
    }

    /// A selling maker's share with this input, which keeps `change` tokens.
    fn share(&self, outpoint: OutPoint, change: u64) -> Share {
        let spent = prevout(&self.world, outpoint);
        let payout = output(PRICE + spent.value.to_sat() - 330, &self.pocket);
        let outputs = vec![(payout, Tokens(0)), (output(330, &self.pocket), Tokens(change))];
        Share {
            quote: 1,
            terms: BUY.mirrored(),
            inputs: vec![(outpoint, spent)],
            outputs,
            least_fee_rate: 0,
            parents: Vec::new(),
            tag: None,
            quota: Default::default(),
        }
    }

    fn propose(&mut self, share: &Share) -> Result<(u64, Psbt), Error> {
        let proposal = self.honest.wallet.propose(&self.world.shown(), 0, BUY, share, None);
        self.honest.flush(&mut self.world);
        proposal
    }

    /// The proposal with the rogue's signatures added.
    fn countersign(&self, psbt: Psbt) -> Transaction {
        self.cheat.sign(&self.world, psbt.extract_tx_unchecked_fee_rate())
    }

    /// Whether the honest side's signatures hold for the outputs that are really spent. Signing is
    /// deterministic, so signing again changes only those that don't.
    fn is_signed_for_real_inputs(&self, swap: &Transaction) -> bool {
        Cheat::new(&self.honest).sign(&self.world, swap.clone()) == *swap
    }

    /// The honest side makes a quote, and the rogue builds a fair swap on it.
    fn quote(&mut self, side: Side) -> (Share, Transaction) {
        let terms = Terms { side, ..BUY };
        let (shown, maker) = (self.world.shown(), &mut self.honest.wallet);
        let id = maker.quote(&shown, 0, &Posting::new(terms, terms.tokens, 60)).unwrap();
        let share = maker.share(&shown, 0, (id, terms.tokens), &Default::default()).unwrap();
        let (_, psbt) = self
            .rogue
            .wallet
            .propose(&self.world.shown(), 0, terms.mirrored(), &share, Some(10.0))
            .unwrap();
        (share, psbt.unsigned_tx)
    }

    /// Marks and signs a changed swap, and puts it to the honest maker.
    fn accept(&mut self, share: &Share, mut tx: Transaction) -> Result<Transaction, Error> {
        let _ = find_nonce(&mut tx, MARK);
        self.honest.wallet.accept(
            &self.world.shown(),
            0,
            share,
            self.cheat.propose(&self.world, tx),
        )
    }

    #[track_caller]
    fn expect(&mut self, holdings: (i128, i128)) {
        self.honest.flush(&mut self.world);
        self.world.mine(7);
        assert_eq!(self.honest.audit(&mut self.world), holdings);
    }

    fn fee(&self, id: u64) -> i128 {
        self.honest.wallet.activity(id).unwrap().fee.unwrap().0
    }

    fn bought(&self, id: u64) -> (i128, i128) {
        (UNTOUCHED.0 + 400, UNTOUCHED.1 - i128::from(PRICE) - self.fee(id))
    }

    fn list(&mut self) -> Offer {
        let (_, offer) = self.rogue.list(&mut self.world, 400, PRICE);
        self.honest.sync(&mut self.world);
        offer
    }

    fn take(&mut self, offer: &Offer) -> Result<u64, Error> {
        self.honest.order(&mut self.world, Action::Take(offer.clone())).map(|item| item.id)
    }

    fn detach(&mut self, outpoint: OutPoint) {
        let coin = self.cheat.coin(&self.world);
        self.cheat.spend_plainly(&mut self.world, outpoint, coin);
        self.mine(1);
    }
}

#[track_caller]
fn refused<T: std::fmt::Debug>(result: Result<T, Error>, cause: &str) {
    let error = result.unwrap_err();
    assert!(error.to_string().contains(cause), "{error}");
}

#[test]
fn inputs_with_no_tokens_or_too_few() {
    let mut table = Table::new();
    let (tokens, coin) = (table.cheat.tokens(&table.world), table.cheat.coin(&table.world));
    refused(table.propose(&table.share(coin, 0)), "would move no tokens");
    refused(table.propose(&table.share(tokens, 601)), "would move no tokens");

    let (quoted, mut swap) = table.quote(Side::Buy);
    swap.input.iter_mut().find(|input| input.previous_output == tokens).unwrap().previous_output =
        coin;
    swap.input.dedup_by_key(|input| input.previous_output);
    refused(table.accept(&quoted, swap), "would move no tokens");

    // The rogue forgets its half-made swap.
    table.rogue.restart(&table.world);
    table.rogue.sync(&mut table.world);
    let mut offer = table.list();
    offer.tokens = Tokens(401);
    refused(table.take(&offer), "other tokens than it claims");
    table.expect(UNTOUCHED);
}

#[test]
fn inputs_that_are_spent() {
    let mut table = Table::new();
    let spent = table.cheat.tokens(&table.world);
    let offer = table.list();
    refused(table.propose(&table.share(spent, 600)), "would move no tokens");
    table.rogue.place(&mut table.world, Action::Cancel(3));
    table.mine(1);
    assert_eq!(table.take(&offer), Err(Error::OfferUnknown));
    table.expect(UNTOUCHED);
}

/// The ledger can't tell that an entry is detached, but the base chain can.
#[test]
fn inputs_that_are_detached() {
    let mut table = Table::new();
    let offer = table.list();
    table.detach(offer.outpoint);
    let id = table.take(&offer).unwrap();
    assert!(table.honest.wallet.activity(id).unwrap().rejected.is_some());
    assert_eq!(
        table.honest.balance(&table.world).coin.spendable,
        COIN.into(),
        "no coin is held hostage"
    );
    table.expect(UNTOUCHED);

    table.honest.place(&mut table.world, Action::Cancel(id));
    table.mine(1);
    assert_eq!(table.honest.state(id), State::Cancelled);
}

#[test]
fn inputs_that_are_freshly_recovered() {
    let mut table = Table::new();
    table.detach(table.cheat.tokens(&table.world));
    table.mine(100);
    table.rogue.place(&mut table.world, Action::Reattach);
    // However old it is, a rival recovery could replace it on another fork.
    for blocks in [1, 100] {
        table.mine(blocks);
        refused(
            table.propose(&table.share(table.cheat.tokens(&table.world), 600)),
            "straight from a recovery",
        );
    }
    let offer = table.list();
    let id = table.take(&offer).unwrap();
    table.expect(table.bought(id));
}

#[test]
fn a_hidden_extra_input() {
    let mut table = Table::new();
    let (quoted, mut swap) = table.quote(Side::Buy);
    // Tokens that the maker's ledger does not show yet are surplus, which voids nothing.
    let pocket = table.pocket.clone();
    swap.input.push(input(table.world.pay(&pocket, 330, 55)));
    table.accept(&quoted, swap).unwrap();
    table.expect((UNTOUCHED.0 + 400, UNTOUCHED.1 - i128::from(PRICE)));

    // After the taker has signed, no input can be added at all.
    let mut table = Table::new();
    let (_, psbt) = table.propose(&table.share(table.cheat.tokens(&table.world), 600)).unwrap();
    let mut swap = psbt.extract_tx_unchecked_fee_rate();
    swap.input.push(input(table.cheat.coin(&table.world)));
    assert!(table.world.send(table.cheat.sign(&table.world, swap)).unwrap_err().contains("script"));
    table.expect(UNTOUCHED);
}

#[test]
fn an_extra_input_from_the_victims_own_wallet() {
    let mut table = Table::new();
    let (_, offer) = table.honest.list(&mut table.world, 100, 2 * PRICE);
    table.rogue.sync(&mut table.world);
    let before = table.honest.audit(&mut table.world);
    let (quoted, fair) = table.quote(Side::Sell);
    for outpoint in [offer.outpoint, Cheat::new(&table.honest).coin(&table.world)] {
        let mut swap = fair.clone();
        swap.input.push(input(outpoint));
        refused(table.accept(&quoted, swap), "more of this wallet's coins");
    }
    refused(table.propose(&table.share(offer.outpoint, 0)), "more of this wallet's coins");
    table.expect(before);
}

#[test]
fn an_input_that_is_not_segwit() {
    let mut table = Table::new();
    let legacy =
        ScriptBuf::new_p2sh(&ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros()).script_hash());
    let outpoint = table.world.pay(&legacy, 10_000, 0);
    table.mine(1);
    let mut share = table.share(table.cheat.tokens(&table.world), 600);
    share.inputs.push((outpoint, prevout(&table.world, outpoint)));
    refused(table.propose(&share), "native segwit");
    let (quoted, mut swap) = table.quote(Side::Buy);
    swap.input.push(input(outpoint));
    refused(table.accept(&quoted, swap), "native segwit");

    // If it lies about the script, the honest signature is void for the real one.
    share.inputs[1].1.script_pubkey = table.pocket.clone();
    let (_, psbt) = table.propose(&share).unwrap();
    let swap = table.countersign(psbt);
    assert_eq!((swap.input.len(), swap.input[1].previous_output), (3, outpoint));
    assert!(!table.is_signed_for_real_inputs(&swap));
    table.expect(UNTOUCHED);

    // The lie alone makes that difference.
    let mut table = Table::new();
    let (_, psbt) = table.propose(&table.share(table.cheat.tokens(&table.world), 600)).unwrap();
    assert!(table.is_signed_for_real_inputs(&table.countersign(psbt)));
}

/// Where a swap has the honest side's tokens and coin, and its payload.
struct Layout {
    tokens: usize,
    coin: usize,
    payload: usize,
}

const BUYING_MAKER: Layout = Layout { tokens: 1, coin: 3, payload: 4 };
const SELLING_MAKER: Layout = Layout { tokens: 2, coin: 0, payload: 3 };
const BUYING_TAKER: Layout = Layout { tokens: 1, coin: 4, payload: 3 };

/// Changes a swap, given one of the rogue's scripts.
type Tampering = fn(&mut Transaction, &Layout, &ScriptBuf);

const TAMPERINGS: [(&str, Tampering); 9] = [
    ("token units", |tx, at, pocket| tx.output[at.tokens].script_pubkey = pocket.clone()),
    ("base units", |tx, at, pocket| tx.output[at.coin].script_pubkey = pocket.clone()),
    ("base units", |tx, at, _| tx.output[at.coin].value -= bitcoin::Amount::ONE_SAT),
    ("token units", |tx, at, _| {
        tx.output[at.payload] = payload(&[(at.tokens as u32, 399)], at.payload as u32 + 1)
    }),
    ("would move no tokens", |tx, at, _| tx.output[at.payload] = payload(&[(1, 5_000)], 2)),
    ("would move no tokens", |tx, at, _| tx.output.push(tx.output[at.payload].clone())),
    ("as plain coin", |tx, at, _| drop(tx.output.remove(at.payload))),
    ("time lock", |tx, _, _| tx.lock_time = bitcoin::absolute::LockTime::from_consensus(400_000)),
    ("time lock", |tx, _, _| tx.input.last_mut().unwrap().sequence = Sequence::from_height(60_000)),
];

/// These leave a maker's totals as agreed.
const NUISANCES: [(&str, Tampering); 4] = [
    ("asked for", |tx, at, _| {
        tx.output[at.coin].value -= bitcoin::Amount::from_sat(400);
        tx.output.push(output(400, &tx.output[at.coin].script_pubkey));
    }),
    ("asked for", |tx, at, _| {
        tx.output[at.coin].script_pubkey = tx.output[at.tokens].script_pubkey.clone();
    }),
    ("fee is too low", |tx, at, _| {
        let fee = 10 * (tx.vsize() as u64 + 16 * tx.input.len() as u64);
        tx.output[at.payload + 1].value += bitcoin::Amount::from_sat(fee);
    }),
    ("might not relay", |tx, _, _| tx.output.push(output(1_000, &ScriptBuf::from(vec![0x51])))),
];

#[test]
fn a_changed_payload_or_output_before_the_honest_signature() {
    for (side, layout) in [(Side::Buy, BUYING_MAKER), (Side::Sell, SELLING_MAKER)] {
        let mut table = Table::new();
        let (quoted, fair) = table.quote(side);
        for (cause, tamper) in TAMPERINGS.into_iter().chain(NUISANCES) {
            let mut swap = fair.clone();
            tamper(&mut swap, &layout, &table.pocket);
            refused(table.accept(&quoted, swap), cause);
        }
        table.expect(UNTOUCHED);
        table.accept(&quoted, fair).unwrap();
    }
}

#[test]
fn a_maker_that_asks_for_more_than_it_listed() {
    let mut table = Table::new();
    let fair = table.share(table.cheat.tokens(&table.world), 600);
    let mut dearer = fair.clone();
    dearer.outputs[0].0.value += bitcoin::Amount::ONE_SAT;
    refused(table.propose(&dearer), "more than the price");
    let bulky = Share { inputs: vec![fair.inputs[0].clone(); 13], ..fair };
    refused(table.propose(&bulky), "too many inputs");
    table.expect(UNTOUCHED);
}

#[test]
fn a_changed_nonce_before_the_honest_signature() {
    let mut table = Table::new();
    let (quoted, mut swap) = table.quote(Side::Buy);
    while kestrel_chain::is_marked(swap.compute_txid(), MARK) {
        let nonce = swap.output[4].script_pubkey.as_mut_bytes().last_mut().unwrap();
        *nonce = nonce.wrapping_add(1);
    }
    let psbt = table.cheat.propose(&table.world, swap);
    refused(table.honest.wallet.accept(&table.world.shown(), 0, &quoted, psbt), "not marked");
    table.expect(UNTOUCHED);
}

#[test]
fn any_change_after_the_honest_signature() {
    let mut table = Table::new();
    let (id, psbt) = table.propose(&table.share(table.cheat.tokens(&table.world), 600)).unwrap();
    let nonce: Tampering =
        |tx, at, _| *tx.output[at.payload].script_pubkey.as_mut_bytes().last_mut().unwrap() ^= 1;
    for tamper in TAMPERINGS.map(|(_, tamper)| tamper).into_iter().chain([nonce]) {
        let mut swap = psbt.clone().extract_tx_unchecked_fee_rate();
        tamper(&mut swap, &BUYING_TAKER, &table.pocket);
        let swap = table.cheat.sign(&table.world, swap);
        assert!(table.world.send(swap.clone()).is_err());
        refused(table.honest.wallet.complete(id, swap), "not the swap that was proposed");
    }
    refused(
        table.honest.wallet.complete(id, psbt.extract_tx_unchecked_fee_rate()),
        "signature is missing",
    );
    table.expect(UNTOUCHED);
}

#[test]
fn a_buyer_that_rewrites_a_standing_offer() {
    let mut table = Table::new();
    let (id, offer) = table.honest.list(&mut table.world, 400, PRICE);
    table.rogue.sync(&mut table.world);
    let mut cheaper = offer.clone();
    cheaper.price -= 1;
    refused(table.rogue.order(&mut table.world, Action::Take(cheaper)), "signature is wrong");

    let order = Order { dry_run: true, ..Action::Take(offer).into() };
    let Ok(kestrel_wallet::api::Outcome::Preview(preview)) =
        table.rogue.wallet.place(&table.world.shown(), 0, &order)
    else {
        panic!()
    };
    let fair = preview.psbt.unwrap().parse::<Psbt>().unwrap().extract_tx_unchecked_fee_rate();
    let mut underpaid = fair.clone();
    underpaid.output[0].value -= bitcoin::Amount::ONE_SAT;
    assert!(table.world.send(table.cheat.sign(&table.world, underpaid)).is_err());

    // Without a payload the buyer harms only itself: the seller is paid, and keeps its tokens detached.
    let mut plain = fair;
    plain.output.remove(2);
    table.world.send(table.cheat.sign(&table.world, plain)).unwrap();
    table.expect((UNTOUCHED.0, UNTOUCHED.1 + i128::from(PRICE) - table.fee(id)));
    assert_eq!(table.honest.balance(&table.world).tokens.detached, Units(400));
}

#[test]
fn a_ledger_at_another_block() {
    // The rogue's tokens exist only on a fork that the honest node has left.
    let mut table = Table::new();
    let offer = table.list();
    table.world.reorganise(1, Vec::new());
    table.honest.sync(&mut table.world);
    assert_eq!(table.take(&offer), Err(Error::OfferUnknown));
    refused(table.propose(&table.share(offer.outpoint, 0)), "would move no tokens");

    // The honest node is a block behind, and signs for tokens that have just moved.
    table.mine(1);
    let behind = table.world.shown();
    table.rogue.place(&mut table.world, Action::Cancel(3));
    table.world.mine(1);
    table.honest.wallet.place(&behind, 0, &Action::Take(offer.clone()).into()).unwrap();
    table.expect(UNTOUCHED);
    assert_eq!(table.honest.items()[0].state, State::Conflicted);
    // Nor does it sign at a block older than it has followed.
    assert_eq!(
        table.honest.wallet.place(&behind, 0, &Action::Take(offer).into()),
        Err(Error::Unsynced)
    );
}

#[test]
fn stalling_after_the_first_signature() {
    for rogue_wins_the_race in [false, true] {
        let mut table = Table::new();
        let (id, psbt) =
            table.propose(&table.share(table.cheat.tokens(&table.world), 600)).unwrap();
        table.mine(20);
        table.honest.restart(&table.world);
        table.honest.sync(&mut table.world);
        assert_eq!(
            (table.honest.state(id), table.honest.balance(&table.world).coin.spendable),
            (State::Signed, Units(0))
        );
        assert_eq!(table.honest.wallet.stalled_swaps(), [(id, Stalled::Unsigned)]);
        assert_eq!(
            table.honest.place(&mut table.world, Action::Cancel(id)).state,
            State::Cancelling
        );

        let swap = table.countersign(psbt);
        if rogue_wins_the_race {
            table.world.sent.push(swap.clone());
            table.world.mine_only(vec![swap]);
            table.honest.sync(&mut table.world);
            table.expect(table.bought(id));
        } else {
            table.mine(1);
            assert!(table.world.send(swap).is_err());
            table.expect((UNTOUCHED.0, UNTOUCHED.1 - table.fee(id)));
        }
        assert_eq!(
            table.honest.state(id),
            if rogue_wins_the_race { State::Final } else { State::Cancelled }
        );
    }
}

#[test]
fn replacement_by_fee() {
    for marked in [false, true] {
        let mut table = Table::new();
        let offer = table.list();
        let id = table.take(&offer).unwrap();
        // No payment may rest on the tokens and change that it is about to get.
        let to = table.rogue.wallet.receive(false).token_address;
        refused(table.honest.order(&mut table.world, send(&to, 1_400)), "waits for a block");

        let coin = table.cheat.coin(&table.world);
        let mut outputs: Vec<TxOut> = vec![output(COIN / 2, &table.pocket)];
        outputs.extend(marked.then(|| payload(&[], 0)));
        table
            .world
            .send(table.cheat.sign(&table.world, build(&[offer.outpoint, coin], outputs)))
            .unwrap();
        table.expect(UNTOUCHED);
        assert_eq!(table.honest.state(id), State::Conflicted);
        let balance = table.honest.balance(&table.world);
        assert_eq!(
            (balance.coin.spendable, balance.tokens.spendable),
            (COIN.into(), TOKENS.into())
        );
    }
}

/// What a new fork does with the rogue's split, which made the tokens that are being bought.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    MinedAgain,
    /// The fork holds the split, and a rival for the swap's input.
    SpentByRival,
    /// The fork holds a rival for the split's input. The honest wallet never saw the split, so it
    /// can't prove the swap dead. It must still show nothing as bought, and free its coins.
    NeverMade,
}

#[test]
fn a_reorganisation_at_each_step() {
    let fates = [Fate::MinedAgain, Fate::SpentByRival, Fate::NeverMade];
    for (step, fate) in (0..6).flat_map(|step| fates.map(|fate| (step, fate))) {
        let mut table = Table::new();
        let spend = |table: &Table, tokens| {
            let outputs = vec![output(COIN / 2, &table.pocket), payload(&[], 0)];
            table
                .cheat
                .sign(&table.world, build(&[tokens, table.cheat.coin(&table.world)], outputs))
        };
        let (fork, early) =
            (table.world.base.tip().height(), spend(&table, table.cheat.tokens(&table.world)));
        let offer = table.list();
        let split = table.world.transaction(offer.outpoint.txid).unwrap().clone();
        let fork_holds = match fate {
            Fate::MinedAgain => vec![],
            Fate::SpentByRival => vec![split, spend(&table, offer.outpoint)],
            Fate::NeverMade => vec![early],
        };
        let strike = |table: &mut Table, now: u32| {
            if now == step {
                table.world.reorganise(table.world.base.tip().height() - fork, fork_holds.clone());
                assert_eq!(table.honest.audit(&mut table.world), UNTOUCHED);
            }
        };

        strike(&mut table, 0);
        let Ok((id, psbt)) = table.propose(&table.share(offer.outpoint, 0)) else {
            assert_eq!(step, 0);
            table.expect(UNTOUCHED);
            continue;
        };
        strike(&mut table, 1);
        table.honest.wallet.complete(id, table.countersign(psbt)).unwrap();
        table.honest.flush(&mut table.world);
        strike(&mut table, 2);
        for (now, blocks) in [(3, 1), (4, 3), (5, 3)] {
            table.mine(blocks);
            strike(&mut table, now);
            if now == step {
                let state =
                    if fate == Fate::SpentByRival { State::Conflicted } else { State::Reorged };
                assert_eq!(table.honest.state(id), state, "{step} {fate:?}");
            }
        }
        table.expect(if fate == Fate::MinedAgain { table.bought(id) } else { UNTOUCHED });
        let item = table.honest.wallet.activity(id).unwrap();
        let end = match fate {
            Fate::MinedAgain => (State::Final, false),
            Fate::SpentByRival | Fate::NeverMade => (State::Conflicted, false),
        };
        assert_eq!((item.state, item.rejected.is_some()), end, "{step} {fate:?}");
        if fate != Fate::MinedAgain {
            assert_eq!(table.honest.balance(&table.world).coin.spendable, COIN.into());
        }
        assert_eq!(table.honest.wallet.stalled_swaps(), []);
    }
}
