//! Makers that lie, alone or with a provider.

use kestrel_market::message::Refusal;
use kestrel_market::{Host, Route, Sheet, Stall};
use kestrel_wallet::{Ledger, Quote, Share};

use super::*;
use crate::cheat::{Cheat, output, prevout};

impl Floor {
    /// Has the second taker list a cheap quote, and answer every call with a share that `lie` has changed.
    /// Doing so again gives it a newer sheet.
    fn add_liar(&mut self, lie: fn(&mut Share)) {
        let (key, liar) = (Key::new([9; 32]), &self.nodes[TAKER + 1].trader);
        let stake = Cheat::new(liar).tokens(&self.world);
        let (held, rate) = (prevout(&self.world, stake), Terms { price: 15_000, ..ASK });
        let pocket = |value| output(value, &held.script_pubkey);
        let mut share = Share {
            quote: 1,
            terms: rate.part(Tokens(100)),
            outputs: vec![(pocket(5_000), Tokens(0)), (held.clone(), Tokens(900))],
            inputs: vec![(stake, held.clone())],
            least_fee_rate: 0,
            parents: Vec::new(),
            tag: None,
            quota: Default::default(),
        };
        lie(&mut share);
        let (least, most, least_fee_rate) = (Tokens(1), rate.tokens, None);
        let quotes = vec![Quote { id: 1, rate, least, most, seconds: 600, least_fee_rate }];
        let host = Host::Relay(([9, 9, 9, 9], HOSTS).into());
        let routes = vec![Route { host, slot: Slot::of(&[0; 32]) }];
        let (stall, shown) = (Stall { key: key.public(), routes, quotes }, self.world.shown());
        let sheet =
            Sheet::sign(&liar.wallet, stake, stall, shown.block().height, self.now.as_secs())
                .unwrap();
        give(&mut self.nodes[TAKER].gossip, vec![Listing::Sheet(sheet.into())], &shown, self.now);
        self.liar = Some((key, Reply::Firm(share.into())));
    }
}

#[test]
fn whatever_error_a_maker_causes_its_row_is_passed_over_and_hidden() {
    let lies: [fn(&mut Share); 2] =
        [|share| share.terms.price = 0, |share| share.inputs.push(share.inputs[0].clone())];
    for lie in lies {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(100), 600));
        floor.add_liar(lie);
        assert_eq!(floor.asks(), 2);
        assert_eq!(floor.order(purchase(100, 10_000)).unwrap().price.unwrap(), Units(10_000));
        assert_eq!(floor.asks(), 1);
    }
}

#[test]
#[should_panic(expected = "open bug N25")]
fn one_lying_provider_gets_no_signature_for_a_coin_that_does_not_exist() {
    let mut floor = Floor::with(2, Posting::new(ASK, Tokens(300), 600));
    floor.add_liar(|_| {});
    let (cheat, world) = (Cheat::new(&floor.nodes[TAKER + 1].trader), &mut floor.world);
    cheat.spend_plainly(world, cheat.tokens(world), cheat.coin(world));
    floor.nodes[TAKER].providers = vec![Habit::Garbling, Habit::Honest, Habit::Honest];
    let _ = floor.order(purchase(100, 10_000));
    assert!(!floor.has_signed(), "open bug N25");
}

#[test]
fn a_maker_that_renews_its_sheet_and_never_trades_is_hidden_in_the_end() {
    for refusal in [Some(Refusal::Gone), Some(Refusal::Wait), None] {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(100), 86_400));
        let mut order = || {
            floor.add_liar(|share| share.least_fee_rate = 900_000);
            if let Some(refusal) = refusal {
                floor.liar.as_mut().unwrap().1 = Reply::Refused(refusal);
            }
            let preview = floor.order(Order { dry_run: true, ..purchase(100, 10_000) }).unwrap();
            floor.order(Order { agreed: preview.agreed, ..purchase(100, 10_000) }).is_ok()
        };
        assert_eq!((0..20).position(|_| order()), Some(6), "{refusal:?}");
    }
}

/// `journal/bugs/N25.md` has the argument that rests on this.
#[test]
fn a_maker_with_real_coins_costs_a_taker_as_much_as_one_with_a_lying_provider() {
    let [honest, lying] = [Habit::Honest, Habit::Garbling].map(|habit| {
        let mut floor = Floor::with(2, Posting::new(ASK, Tokens(300), 600));
        floor.add_liar(|_| {});
        if habit == Habit::Garbling {
            let (cheat, world) = (Cheat::new(&floor.nodes[TAKER + 1].trader), &mut floor.world);
            cheat.spend_plainly(world, cheat.tokens(world), cheat.coin(world));
        }
        floor.nodes[TAKER].providers = vec![habit];
        floor.order(purchase(100, 10_000)).unwrap();
        floor.mine();
        let swap = floor.nodes[TAKER].trader.items().remove(0);
        (swap.state, swap.fee)
    });
    assert_eq!((honest.0, honest), (State::Cancelled, lying));
}

#[test]
fn quick_liars_stop_no_trade_that_an_honest_provider_vouches_for_in_time() {
    let mut floor = Floor::new();
    let honest = Habit::Slow(std::time::Duration::from_millis(1_500));
    floor.nodes[TAKER].providers = vec![Habit::Denying, Habit::Denying, honest];
    assert_eq!(floor.order(purchase(100, 10_000)).unwrap().price, Some(Units(10_000)));
}
