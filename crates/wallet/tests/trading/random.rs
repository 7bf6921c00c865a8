//! Random trading under crashes, missed blocks and reorganisations. Whatever happens, each
//! wallet's balances equal the chain's, and its history adds up to them.

use kestrel_ledger::Tokens;
use kestrel_wallet::{Action, Error, Side, Terms};
use proptest::prelude::*;

use crate::trader::{Trader, sell, send};
use crate::world::World;

#[derive(Clone, Copy, Debug)]
enum Move {
    SendTokens,
    SendCoin,
    Sell,
    Take,
    Swap(Side),
    Stall,
    Bump,
    Cancel,
    Deposit,
    Mine,
    Reorganise,
    Restart,
    MissBlocks,
    Sync,
}

fn moves() -> impl Strategy<Value = Vec<(Move, usize, u64)>> {
    use Move::*;
    let all = [
        SendTokens,
        SendCoin,
        Sell,
        Sell,
        Take,
        Take,
        Swap(Side::Buy),
        Swap(Side::Sell),
        Stall,
        Bump,
        Cancel,
        Deposit,
        Mine,
        Mine,
        Mine,
        Reorganise,
        Restart,
        MissBlocks,
        Sync,
    ];
    prop::collection::vec((prop::sample::select(all.to_vec()), 0..3usize, 1..300u64), 10..60)
}

fn play(
    world: &mut World,
    [me, you]: [&mut Trader; 2],
    what: Move,
    size: u64,
) -> Result<(), Error> {
    let recent = (me.items().len() as u64).saturating_sub(size % 3).max(1);
    let action = match what {
        Move::SendTokens => send(&you.wallet.receive(size.is_multiple_of(2)).token_address, size),
        Move::SendCoin => send(&you.wallet.receive(false).coin_address, 330 * size),
        Move::Sell => sell(size, 100 * size),
        Move::Take => Action::Take(you.wallet.open_offers().pop().ok_or(Error::OfferUnknown)?),
        Move::Bump => Action::Bump(recent),
        Move::Cancel => Action::Cancel(recent),
        Move::Swap(_) | Move::Stall => {
            let side = if let Move::Swap(side) = what { side } else { Side::Sell };
            let terms = Terms { side, tokens: Tokens(size), price: 10 * size };
            me.sync(world);
            you.sync(world);
            let id = you.wallet.quote(&world.shown(), 0, terms, terms.tokens, 60)?;
            let swap = you
                .wallet
                .share(&world.shown(), 0, (id, terms.tokens), &Default::default())
                .and_then(|share| {
                    let (_, psbt) =
                        me.wallet.propose(&world.shown(), 0, terms.mirrored(), &share, None)?;
                    Ok((share, psbt))
                });
            me.save();
            match swap {
                Ok((share, psbt)) if matches!(what, Move::Swap(_)) => {
                    drop(you.wallet.accept(&world.shown(), 0, &share, psbt)?)
                }
                _ => drop(you.order(world, Action::Cancel(id))?),
            }
            return Ok(());
        }
        _ => {
            match what {
                Move::Deposit => {
                    world.pay(&me.wallet.receive(true).coin_script, 1_000 * size, 0);
                }
                Move::Mine => world.mine(1 + (size % 3) as u32),
                Move::Reorganise => world.reorganise(1 + (size % 8) as u32, Vec::new()),
                Move::Restart => me.restart(world),
                Move::MissBlocks => me.skip(world),
                _ => drop(me.audit(world)),
            }
            return Ok(());
        }
    };
    me.sync(world);
    me.order(world, action).map(drop)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 4, ..ProptestConfig::default() })]

    #[test]
    fn every_wallet_ends_with_what_its_history_says(moves in moves()) {
        let mut world = World::new();
        let mut traders = [1, 2, 3].map(|number| Trader::funded(&mut world, number));
        world.mine(10);
        for (what, who, size) in moves {
            let pair = traders.get_disjoint_mut([who, (who + 1 + size as usize % 2) % 3]).unwrap();
            let outcome = play(&mut world, pair, what, size);
            prop_assert!(!matches!(outcome, Err(Error::Unsafe(_))), "honest wallets agree: {outcome:?}");
            traders.iter_mut().for_each(|trader| trader.flush(&mut world));
        }
        for _ in 0..3 {
            world.mine(1);
            traders.iter_mut().for_each(|trader| trader.sync(&mut world));
        }
        world.mine(7);
        let holdings = traders.each_mut().map(|trader| trader.audit(&mut world));
        prop_assert_eq!(holdings.iter().map(|(tokens, _)| tokens).sum::<i128>(), 3_000);
        for (trader, holding) in traders.iter().zip(holdings) {
            prop_assert_eq!(trader.restored(&mut world, 0).audit(&mut world), holding);
        }
    }
}
