//! Changes of a ladder that arrive late.

use kestrel_wallet::api::{Ladder, Placement, Rung, Rungs, Units};
use kestrel_wallet::{Error, Proposal, Quoting, Side};

use crate::quotes::swap;
use crate::trader::{Trader, market, quoting};
use crate::world::World;

fn one_ask() -> Ladder {
    let ask = Rung { side: Side::Sell, tokens: Units(300), price: Units(90_000), least: None };
    Ladder { quotes: vec![ask], seconds: Some(60), ..Ladder::default() }
}

fn set(
    world: &World,
    maker: &mut Trader,
    time: u64,
    change: (&Ladder, Option<&str>),
) -> Result<Rungs, Error> {
    let (shown, order) = (world.shown(), quoting(Quoting::Ladder(change.0.clone()), change.1));
    let placed =
        Proposal::new(&mut maker.wallet, &shown, time, &order).and_then(|it| it.place(false));
    maker.save();
    let Placement::Quotes(rungs) = placed? else { panic!("a ladder gives its rungs") };
    Ok(rungs)
}

#[test]
fn the_repeat_of_a_clearing_that_found_nothing_leaves_a_later_ladder() {
    let (world, mut maker, _) = market();
    let clearing = (&Ladder::default(), Some("at the start"));
    set(&world, &mut maker, 0, clearing).unwrap();
    set(&world, &mut maker, 0, (&one_ask(), None)).unwrap();
    maker.restart(&world);
    assert_eq!(set(&world, &mut maker, 0, clearing).unwrap().items.len(), 1);
}

#[test]
fn a_change_hears_of_a_fill_since_its_preview_though_the_ladder_has_expired() {
    let (mut world, mut maker, mut taker) = market();
    let quote = set(&world, &mut maker, 0, (&one_ask(), None)).unwrap().items[0].id;
    let previewed = |world: &World, maker: &mut Trader, time| {
        let (shown, order) = (world.shown(), quoting(Quoting::Ladder(one_ask()), None));
        let preview =
            Proposal::new(&mut maker.wallet, &shown, time, &order).unwrap().preview().unwrap();
        Ladder { fills: preview.fills, ..one_ask() }
    };
    let change = previewed(&world, &mut maker, 0);
    swap(&mut world, &mut maker, &mut taker, quote, 300);
    assert!(matches!(set(&world, &mut maker, 61, (&change, None)), Err(Error::Changed(_))));
    let change = previewed(&world, &mut maker, 61);
    set(&world, &mut maker, 61, (&change, None)).unwrap();
}

#[test]
fn the_fees_of_a_days_trades_count_a_ladders_budget_once_and_while_it_is_open() {
    let (world, mut maker, _) = market();
    let mut ladder = Ladder { fee_budget: Some(Units(5_000)), ..one_ask() };
    ladder.quotes.push(Rung { price: Units(95_000), ..ladder.quotes[0] });
    set(&world, &mut maker, 0, (&ladder, None)).unwrap();
    assert_eq!(maker.wallet.trading_fees_since(0), Units(5_000));
    set(&world, &mut maker, 0, (&Ladder::default(), None)).unwrap();
    assert_eq!(maker.wallet.trading_fees_since(0), Units(0));
}

#[test]
fn an_unsynced_ladder_backs_off_though_its_rungs_change_their_order_or_number() {
    let cases: [(&[(i128, i128)], _); 4] = [
        (&[(100, 140), (50, 130)], None),
        (&[(50, 140), (50, 150), (50, 160)], None),
        (&[(101, 140), (50, 130)], Some(Error::Unsynced)),
        (&[(100, 140), (50, 119)], Some(Error::Unsynced)),
    ];
    for (new, refusal) in cases {
        let (world, mut maker, _) = market();
        let ladder = |rungs: &[(i128, i128)]| {
            let ask = |&(tokens, each): &(i128, i128)| Rung {
                side: Side::Sell,
                tokens: Units(tokens),
                price: Units(tokens * each),
                least: None,
            };
            Ladder { quotes: rungs.iter().map(ask).collect(), ..Ladder::default() }
        };
        set(&world, &mut maker, 0, (&ladder(&[(100, 120), (50, 130)]), None)).unwrap();
        let ledger = crate::unsynced::unsynced_at(&world, world.height());
        let order = quoting(Quoting::Ladder(ladder(new)), None);
        let placed =
            Proposal::new(&mut maker.wallet, &ledger, 0, &order).and_then(|it| it.place(false));
        assert_eq!(placed.err(), refusal, "{new:?}");
    }
}
