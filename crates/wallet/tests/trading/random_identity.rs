//! Two copies of a wallet and a watch-only third place orders that look alike, while a stranger copies
//! their outputs and payloads, and miners choose among all that was ever signed.
//!
//! An item that reads `confirmed` or `final` has paid exactly its payees, in a transaction of the wallet's
//! that no other order claims. A list's item reads so whenever its payees are paid. Every deposit has an item.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, ScriptBuf, Transaction, Txid};
use kestrel_ledger::Payload;
use kestrel_wallet::api::{Activity, Kind, Outcome, Payee, Placement, Units};
use kestrel_wallet::{Action, Destination, Error, Offer, Order};
use proptest::prelude::*;

use crate::batches::{payees, previewed};
use crate::cheat::{Cheat, build, output, prevout};
use crate::orders::preview;
use crate::replacing::at;
use crate::steps::stranger;
use crate::trader::{Trader, market, send};
use crate::truth::has_moved;
use crate::watching::finished;
use crate::world::World;

#[derive(Clone, Copy, Debug)]
enum Move {
    /// Pays one of two payees one of two amounts, with no key or one of two bare keys.
    Pay,
    /// Orders one list, always with the same key. Its last part pays only base coin.
    PayMany,
    Buy,
    Bump,
    /// Raises a fee so far that no change is left.
    BumpAll,
    Cancel,
    /// The stranger has a deposit mined that has all the outputs of one of the wallet's transactions.
    Forge,
    Mine,
    MineAny,
    Reorganise,
}

const WATCHER: usize = 2;

/// What an acknowledged item is to pay, and the key or number that tells its order from the others.
struct Placed {
    order: String,
    payees: Vec<Payee>,
}

struct Desk {
    world: World,
    copies: [Trader; 3],
    stranger: (Trader, Cheat),
    offer: Offer,
    list: (Order, Vec<Payee>),
    placed: BTreeMap<(usize, u64), Placed>,
    forged: BTreeSet<Txid>,
    till: ScriptBuf,
}

impl Desk {
    fn new() -> Self {
        let (mut world, mut first, mut stranger) = market();
        let (_, offer) = stranger.list(&mut world, 100, 9_000);
        world.pay(&stranger.wallet.receive(false).coin_script, 20_000_000, 0);
        world.mine(10);
        first.sync(&mut world);
        let mut list = payees(&mut first, 135, |nth| nth < 30);
        list[..30].iter_mut().for_each(|payee| payee.amount = Units(2));
        list[30].to = stranger.wallet.receive(true).coin_address;
        let order = previewed(&world, &mut first.copied(&world), &list).0;
        let (till, cheat) = (first.wallet.receive(false).coin_script, Cheat::new(&stranger));
        Self {
            copies: [first.copied(&world), first.copied(&world), first.watched(&mut world)],
            world,
            stranger: (stranger, cheat),
            offer,
            list: (Order { agreed: Default::default(), ..order }, list),
            placed: BTreeMap::new(),
            forged: BTreeSet::new(),
            till,
        }
    }

    /// Places an order. The watch-only copy has it signed, and may then discard it or leave it to its signer.
    fn order(&mut self, who: usize, mut order: Order, draw: u64) -> Result<Activity, Error> {
        let (world, trader) = (&mut self.world, &mut self.copies[who]);
        order.agreed.stops = preview(trader, world, order.clone())?.agreed.stops;
        let outcome = match trader.ask(world, order)? {
            Placement::Done(outcome) => *outcome,
            Placement::Quotes(_) => unreachable!("it orders no quotes"),
            Placement::Unsigned(unsigned) => {
                let psbts = trader.sign(world, &unsigned);
                if psbts[0].inputs.iter().all(|input| input.tap_key_sig.is_some()) {
                    world.offered.push(finished(&psbts[0]));
                }
                match draw % 3 {
                    0 => trader.wallet.discard_unsigned(unsigned.unsigned)?,
                    1 => return Err(Error::WatchOnly),
                    _ => {}
                }
                trader.wallet.place_signed(&world.shown(), 0, unsigned.unsigned, &psbts)?
            }
        };
        trader.flush(world);
        let Outcome::Placed(item) = outcome else { panic!("a preview") };
        Ok(item)
    }

    fn mine_any(&mut self, draw: u64) {
        let world = &mut self.world;
        let valid = world.offered.iter().filter(|tx| {
            tx.input.iter().all(|input| world.base.utxo(&input.previous_output, false).is_some())
        });
        let valid = BTreeMap::from_iter(valid.map(|tx| (tx.compute_txid(), tx.clone())));
        let chosen = valid.values().cycle().nth(draw as usize);
        chosen.into_iter().for_each(|tx| world.note_sent(tx.clone()));
        world.mine_only(Vec::from_iter(chosen.cloned()));
    }

    /// The copy spends whatever the stranger has among the inputs of its model and their siblings.
    fn forge(&mut self, draw: u64) {
        let (world, (stranger, cheat)) = (&mut self.world, &self.stranger);
        let Some(model) = world.offered.iter().rev().cycle().nth(draw as usize % 4) else { return };
        let parents = model.input.iter().map(|input| input.previous_output.txid);
        let siblings = parents.flat_map(|txid| (0..40).map(move |vout| OutPoint::new(txid, vout)));
        let (coin, mut seen) = (cheat.coin(world), BTreeSet::new());
        let his = siblings.chain([coin]).filter(|from| {
            let utxo = world.base.utxo(from, false);
            utxo.is_some_and(|it| stranger.scripts().contains(&it.output.script_pubkey))
                && seen.insert(*from)
        });
        let (inputs, held) = (Vec::from_iter(his), prevout(world, coin));
        let mut outputs = model.output.clone();
        outputs.pop_if(|last| self.copies[0].scripts().contains(&last.script_pubkey));
        outputs.push(output(1_000, &self.till));
        let spent: u64 = outputs.iter().map(|output| output.value.to_sat()).sum();
        outputs.push(output(held.value.to_sat() - spent - 20_000, &held.script_pubkey));
        let copy = cheat.sign(world, build(&inputs, outputs));
        self.forged.insert(copy.compute_txid());
        world.note_sent(copy.clone());
        world.mine_only(vec![copy]);
    }

    fn play(&mut self, step: usize, (what, who, size): (Move, usize, u64)) -> Result<(), Error> {
        let open = self.copies[who].wallet.history(None, usize::MAX, true).items.into_iter();
        let open = open.filter(|item| item.kind != Kind::Receive && !has_moved(item));
        let chosen = open.cycle().nth(size as usize).ok_or(Error::NotFound(0));
        let rate = [2.0, 9.0][size as usize / 5 % 2];
        match what {
            Move::Pay => {
                let (to, amount) =
                    (stranger(size as u8 % 2).0, [900, 9_000][size as usize / 2 % 2]);
                let key = [None, None, Some("a"), Some("b")][size as usize / 4 % 4];
                self.copies[who].wallet.declare_only_copy(&self.world.shown())?;
                let order = Order { key: key.map(String::from), ..at(rate, send(&to, amount)) };
                let id = self.order(who, order, size)?.id;
                let order = key.map_or(step.to_string(), |key| format!("{key} {to} {amount}"));
                let payees = vec![Payee { to, amount: amount.into() }];
                self.placed.insert((who, id), Placed { order, payees });
            }
            Move::PayMany => {
                let order = Order { fee_rate: Some(rate), ..self.list.0.clone() };
                let mut told = Vec::new();
                for id in self.order(who, order, size)?.batch {
                    let payees = self.copies[who].wallet.activity(id)?.payees;
                    told.extend(payees.clone());
                    self.placed.insert((who, id), Placed { order: "list".into(), payees });
                }
                assert_eq!(told, self.list.1);
            }
            Move::Buy => drop(self.order(who, at(rate, Action::Take(self.offer.clone())), size)?),
            Move::Bump => drop(self.order(who, Action::Bump(chosen?.id).into(), size)?),
            Move::BumpAll => {
                let item = chosen?;
                let tx = item.txid.and_then(|txid| self.world.transaction(txid));
                let (tx, fee) = tx.zip(item.fee).ok_or(Error::NotFound(item.id))?;
                let all = tx.output.last().unwrap().value.to_sat() as f64 + fee.0 as f64;
                let rate = (all - 100.0) / (tx.vsize() + 2) as f64;
                self.order(who, at(rate, Action::Bump(item.id)), size)?;
            }
            Move::Cancel => drop(self.order(who, Action::Cancel(chosen?.id).into(), size)?),
            Move::Forge => self.forge(size),
            Move::Mine => self.world.mine(1),
            Move::MineAny => self.mine_any(size),
            Move::Reorganise => {
                self.world.reorganise(1 + size as u32 % 3, Vec::new());
                self.mine_any(size / 3);
            }
        }
        Ok(())
    }

    /// The script and the amount of each output that leaves the wallet.
    fn paid_by(&self, tx: &Transaction) -> BTreeSet<(ScriptBuf, i128)> {
        let tokens = match Payload::from_transaction(tx) {
            Ok(Payload::Transfer { amounts, .. }) => BTreeMap::from_iter(amounts),
            _ => BTreeMap::new(),
        };
        let paid = (0..).zip(&tx.output).map(|(vout, to)| {
            let amount = tokens.get(&vout).map_or(to.value.to_sat(), |tokens| tokens.0);
            (to.script_pubkey.clone(), amount.into())
        });
        let own = self.copies[0].scripts();
        paid.filter(|(script, _)| !script.is_op_return() && !own.contains(script)).collect()
    }

    fn owed_to(&self, payees: &[Payee]) -> BTreeSet<(ScriptBuf, i128)> {
        let owed = payees.iter().map(|payee| match self.world.network.destination(&payee.to) {
            Ok(Destination::Tokens(owner)) => (owner.script().into(), payee.amount.0),
            Ok(Destination::Coin(script)) => (script, payee.amount.0),
            Err(error) => panic!("{error}"),
        });
        owed.collect()
    }

    fn check(&mut self) {
        self.copies.iter_mut().for_each(|copy| copy.sync(&mut self.world));
        let blocks = (2..=self.world.base.tip().height()).map(|it| self.world.shown_at(it).at);
        let mined = blocks.flat_map(|block| block.transactions.clone());
        let (forged, mined): (BTreeMap<_, _>, BTreeMap<_, _>) = mined
            .map(|tx| (tx.compute_txid(), self.paid_by(&tx)))
            .partition(|(txid, _)| self.forged.contains(txid));
        let mut claims = BTreeMap::new();
        for (&(who, id), Placed { order, payees }) in &self.placed {
            let (item, owed) =
                (self.copies[who].wallet.activity(id).unwrap(), self.owed_to(payees));
            if has_moved(&item) {
                let txid = item.txid.unwrap();
                assert_eq!(mined.get(&txid), Some(&owed), "item {id} of copy {who}");
                assert_eq!(*claims.entry(txid).or_insert(order), order, "two orders claim {txid}");
            } else if order == "list" {
                assert!(mined.values().all(|paid| *paid != owed), "copy {who} has paid item {id}");
            }
        }
        for copy in &self.copies {
            let items = copy.items();
            for &txid in forged.keys() {
                let its = items.iter().filter(|item| has_moved(item) && item.txid == Some(txid));
                let its = its.map(|item| (item.kind, item.received.is_empty()));
                assert_eq!(Vec::from_iter(its), [(Kind::Receive, false)], "deposit {txid}");
            }
        }
    }
}

fn moves() -> impl Strategy<Value = Vec<(Move, usize, u64)>> {
    use Move::*;
    let all = vec![
        Pay, Pay, Pay, PayMany, PayMany, PayMany, Buy, Bump, BumpAll, Cancel, Forge, Forge, Mine,
        MineAny, MineAny, Reorganise, Reorganise,
    ];
    prop::collection::vec((prop::sample::select(all), 0..=WATCHER, 0..240u64), 8..24)
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn a_mined_item_has_paid_exactly_its_payees_and_every_deposit_has_an_item(moves in moves()) {
        let mut desk = Desk::new();
        desk.check();
        for (step, &next) in moves.iter().enumerate() {
            let outcome = desk.play(step, next);
            assert!(!matches!(outcome, Err(Error::Unsafe(_))), "{outcome:?}");
            desk.check();
        }
    }
}
