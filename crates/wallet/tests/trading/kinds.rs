//! Every kind of the wallet's orders, by both kinds of signer, with each fault at each step.

use std::collections::BTreeSet;

use bitcoin::Psbt;
use kestrel_wallet::api::{Agreed, Holding, Outcome, Payee, Placement, Preview, Units};
use kestrel_wallet::{Action, Error, Order, Proposal, Signer, read_psbts};

use crate::cheat::Cheat;
use crate::preview_keys::RUN;
use crate::replacing::at;
use crate::steps::{deposit, fork, stranger, two_lots, wait};
use crate::trader::{COIN, Trader, sell, send};
use crate::world::World;

const NOW: u64 = 1_800_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Coin,
    Tokens,
    Sweep,
    List,
    /// It takes three transactions, which no outside signer is given.
    LongList,
    Offer,
    EndingOffer,
    Take,
    Split,
    Merge,
    Migrate,
    Reattach,
    Bump,
    Cancel,
    CancelOffer,
    /// No outside signer is given the next two, which sign for several items.
    CancelLimitOrder,
    CancelAll,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Preview,
    /// Only an outside signer's order stops here.
    Prepare,
    Sign,
    Save,
    Send,
    Mine,
}

const STEPS: [Step; 6] =
    [Step::Preview, Step::Prepare, Step::Sign, Step::Save, Step::Send, Step::Mine];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Repeat,
    /// A block comes that holds nothing.
    Pause,
    Stop,
    Crash,
    Fork,
}

const FAULTS: [Fault; 5] = [Fault::Repeat, Fault::Pause, Fault::Stop, Fault::Crash, Fault::Fork];

struct Cell {
    world: World,
    trader: Trader,
    /// It signs for a watch-only trader.
    signer: Option<Signer>,
    /// With its preview's key and terms.
    order: Order,
    preview: Preview,
}

impl Cell {
    fn new(kind: Kind, is_outside: bool) -> Self {
        let mut world = World::new();
        let mut other = Trader::funded(&mut world, 2);
        let mut trader = Trader::lockable(&mut world, 1);
        deposit(&mut world, &mut trader, 2 * COIN);
        match kind {
            Kind::Migrate => (30..world.network.ring_keys + 30).step_by(30).for_each(|index| {
                world.pay(&crate::reach::script_at(&trader, 0, index), 50_000, 0);
                wait(&mut world, &mut trader, 1);
            }),
            Kind::Reattach => {
                let cheat = Cheat::new(&trader);
                let (entry, coin) = (cheat.tokens(&world), cheat.coin(&world));
                cheat.spend_plainly(&mut world, entry, coin);
                world.mine(102);
            }
            _ => {}
        }
        other.sync(&mut world);
        let offer = (kind == Kind::Take).then(|| other.list(&mut world, 100, 9_000).1);
        let signer = is_outside.then(|| Signer::new(&trader.seed(), 1));
        if is_outside {
            trader = trader.watched(&mut world);
        }
        let has_lots = matches!(kind, Kind::CancelLimitOrder | Kind::CancelAll);
        let limit_order = has_lots.then(|| two_lots(&mut world, &mut trader));
        let mut earlier = |action: Action, blocks| {
            trader.sync(&mut world);
            let id = post(&world, &mut trader, signer.as_ref(), &at(2.0, action)).unwrap();
            wait(&mut world, &mut trader, blocks);
            id
        };
        let to = other.wallet.receive(false).token_address;
        let list =
            |count| Action::SendMany(vec![Payee { to: to.clone(), amount: Units(5) }; count]);
        let action = match kind {
            Kind::Coin => send(&stranger(1).0, 9_000),
            Kind::Tokens => send(&to, 5),
            Kind::Sweep => Action::Send { to: stranger(1).0, amount: None },
            Kind::List => list(3),
            Kind::LongList => list(60),
            Kind::Offer => sell(100, 9_000),
            Kind::EndingOffer => {
                Action::Sell { tokens: Units(100), price: Units(9_000), seconds: Some(36_000) }
            }
            Kind::Take => Action::Take(offer.unwrap()),
            Kind::Split => Action::Split { asset: Holding::Tokens, output: None, parts: 3 },
            Kind::Merge => Action::Merge { asset: Holding::Coin, outputs: Vec::new() },
            Kind::Migrate => Action::Migrate,
            Kind::Reattach => Action::Reattach,
            Kind::Bump => Action::Bump(earlier(send(&to, 5), 0)),
            Kind::Cancel => Action::Cancel(earlier(send(&to, 5), 0)),
            Kind::CancelOffer => Action::Cancel(earlier(sell(100, 9_000), 1)),
            Kind::CancelLimitOrder => Action::Cancel(limit_order.unwrap()),
            Kind::CancelAll => {
                earlier(sell(100, 9_000), 1);
                Action::CancelOffers
            }
        };
        // A fork then removes nothing that the order rests on.
        world.mine_only(Vec::new());
        trader.sync(&mut world);
        let order = at(9.0, action);
        let first = preview(&world, &mut trader, &order);
        let key = first.key.map(|key| key.issued(RUN, [1; 8]).to_string());
        assert_eq!(key.is_none(), kind == Kind::CancelAll, "its repeat finds nothing to sign");
        let order = Order { key, agreed: first.agreed, ..order };
        let preview = preview(&world, &mut trader, &order);
        Self { world, trader, signer, order, preview }
    }

    fn post(&mut self) -> Result<u64, Error> {
        post(&self.world, &mut self.trader, self.signer.as_ref(), &self.order)
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Prepare if self.signer.is_some() => {
                self.trader.ask(&self.world, self.order.clone()).unwrap();
            }
            Step::Preview | Step::Prepare => {}
            Step::Sign => _ = self.post().unwrap(),
            // The client has had no reply before the save, and so sends the order again.
            Step::Save => {
                self.post().unwrap();
                self.trader.save();
            }
            Step::Send => self.trader.flush(&mut self.world),
            Step::Mine => wait(&mut self.world, &mut self.trader, 1),
        }
    }

    fn suffer(&mut self, fault: Fault) {
        match fault {
            Fault::Repeat => _ = self.post().unwrap(),
            Fault::Pause => {
                self.world.mine_only(Vec::new());
                self.trader.sync(&mut self.world);
            }
            Fault::Stop | Fault::Crash => {
                matches!(fault, Fault::Stop).then(|| self.trader.save());
                self.trader.restart(&self.world);
                self.signer.is_none().then(|| self.trader.unlock());
                self.trader.sync(&mut self.world);
            }
            Fault::Fork => fork(&mut self.world, &mut self.trader, 1, Vec::new()),
        }
    }

    /// Plays the order to its end, and gives the item of its key, the history and the holdings.
    fn play(mut self, trouble: Option<(Step, Fault)>) -> (u64, Vec<String>, (i128, i128)) {
        for step in STEPS {
            self.take(step);
            trouble.filter(|(at, _)| *at == step).inspect(|(_, fault)| self.suffer(*fault));
        }
        self.world.mine(7);
        self.trader.sync(&mut self.world);
        let id = self.post().unwrap();
        assert_eq!(self.trader.wallet.lost_cancellations(), [0; 0]);
        self.trader.flush(&mut self.world);
        let balance = self.trader.balance(&self.world);
        assert_eq!((balance.coin.pending, balance.tokens.pending), (Units(0), Units(0)));
        (id, self.trader.facts(), (balance.tokens.total.0, balance.coin.total.unwrap().0))
    }

    /// Whether `refused` leaves nothing to save or to send.
    #[track_caller]
    fn assert_no_trace(&mut self, refused: impl FnOnce(&mut Self)) {
        self.trader.flush(&mut self.world);
        let writes = self.trader.writes.len();
        refused(self);
        self.trader.save();
        assert!(self.trader.writes.len() == writes && self.trader.wallet.poll_send().is_none());
    }
}

fn preview(world: &World, trader: &mut Trader, order: &Order) -> Preview {
    let dry = Order { dry_run: true, ..order.clone() };
    Proposal::new(&mut trader.wallet, &world.shown(), NOW, &dry).unwrap().preview().unwrap()
}

/// Places an order, by way of the signer if there is one. It saves nothing. It gives the item, or
/// for an order that has several their number.
fn post(
    world: &World,
    trader: &mut Trader,
    signer: Option<&Signer>,
    order: &Order,
) -> Result<u64, Error> {
    let shown = world.shown();
    let outcome = match Proposal::new(&mut trader.wallet, &shown, NOW, order)?.place(true)? {
        Placement::Done(outcome) => *outcome,
        Placement::Quotes(several) => return Ok(several.items.len() as u64),
        Placement::Unsigned(waiting) => {
            let mut psbts = read_psbts(&waiting.psbts.join("\n"))?;
            psbts.iter_mut().try_for_each(|it| signer.unwrap().sign_psbt(&world.network, it))?;
            trader.wallet.place_signed(&shown, NOW, waiting.unsigned, &psbts)?
        }
    };
    let Outcome::Placed(item) = outcome else { panic!("a preview") };
    Ok(item.id)
}

/// A preview and a refusal do nothing, and the order then signs just what its preview showed.
fn keeps_to_its_preview(kind: Kind, is_outside: bool) {
    let mut cell = Cell::new(kind, is_outside);
    let (order, Preview { fee, psbt, .. }) = (cell.order.clone(), cell.preview.clone());
    cell.assert_no_trace(|cell| {
        cell.trader.wallet.lock();
        assert_eq!(preview(&cell.world, &mut cell.trader, &order), cell.preview);
        assert!(is_outside || cell.post() == Err(Error::Locked));
        (!is_outside).then(|| cell.trader.unlock());
        cell.order.agreed = Agreed { fee: Some(Units(fee.0 - 1)), ..order.agreed.clone() };
        assert_eq!(cell.post().unwrap_err().code(), "changed");
    });
    cell.order = order;
    let before = cell.world.sent.len();
    cell.post().unwrap();
    cell.trader.flush(&mut cell.world);
    let sent = &cell.world.sent[before..];
    let offers = match kind {
        Kind::CancelLimitOrder => 2,
        Kind::CancelAll => 3,
        _ => {
            let previewed = psbt.unwrap().parse::<Psbt>().unwrap().unsigned_tx.compute_txid();
            assert_eq!(sent[0].compute_txid(), previewed);
            0
        }
    };
    if offers > 0 {
        assert_eq!((sent.len(), cell.trader.wallet.open_endings().len()), (offers, offers));
    }
    let paid = sent.iter().map(|tx| cell.world.base.mempool_entry(&tx.compute_txid()).unwrap().fee);
    assert_eq!(Units::from(paid.sum::<u64>()), fee);
    let outputs = sent.iter().flat_map(|tx| &tx.output).map(|output| &output.script_pubkey);
    let own = Vec::from_iter(outputs.filter(|script| cell.trader.scripts().contains(*script)));
    assert_eq!(BTreeSet::from_iter(&own).len(), own.len(), "two outputs share a key");
}

fn keeps_every_rule(kinds: &[Kind]) {
    for (&kind, is_outside) in kinds.iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        if matches!(kind, Kind::LongList | Kind::CancelLimitOrder | Kind::CancelAll) && is_outside {
            continue;
        }
        println!("{kind:?}, outside: {is_outside}");
        keeps_to_its_preview(kind, is_outside);
        let undisturbed = Cell::new(kind, is_outside).play(None);
        let steps = STEPS.into_iter().filter(|step| is_outside || *step != Step::Prepare);
        for trouble in steps.flat_map(|step| FAULTS.map(|fault| (step, fault))) {
            println!("  {trouble:?}");
            assert_eq!(Cell::new(kind, is_outside).play(Some(trouble)), undisturbed);
        }
    }
}

#[test]
fn payments_keep_every_rule() {
    keeps_every_rule(&[Kind::Coin, Kind::Tokens, Kind::Sweep]);
}

#[test]
fn lists_keep_every_rule() {
    keeps_every_rule(&[Kind::List, Kind::LongList]);
}

#[test]
fn offers_and_purchases_keep_every_rule() {
    keeps_every_rule(&[Kind::Offer, Kind::EndingOffer, Kind::Take]);
}

#[test]
fn moves_within_the_wallet_keep_every_rule() {
    keeps_every_rule(&[Kind::Split, Kind::Merge, Kind::Migrate, Kind::Reattach]);
}

#[test]
fn bumps_and_cancellations_keep_every_rule() {
    keeps_every_rule(&[Kind::Bump, Kind::Cancel, Kind::CancelOffer]);
}

#[test]
fn cancellations_of_several_offers_keep_every_rule() {
    keeps_every_rule(&[Kind::CancelLimitOrder, Kind::CancelAll]);
}
