//! Watch-only wallets, and the orders that an outside signer signs for them.

use kestrel_wallet::{Action, Error};

use crate::trader::{figures, market, send};

#[test]
fn a_watch_only_wallet_has_the_balances_of_its_original_and_no_seed() {
    let (mut world, mut owner, mut other) = market();
    let to = other.wallet.receive(false);
    owner.place(&mut world, send(&to.token_address, 70));
    let (_, offer) = owner.list(&mut world, 100, 9_000);
    let mut watcher = owner.watched(&mut world);
    assert_eq!(figures(watcher.balance(&world)), owner.balance(&world));

    other.sync(&mut world);
    other.place(&mut world, Action::Take(offer));
    owner.place(&mut world, send(&to.coin_address, 5_000));
    world.mine(1);
    owner.sync(&mut world);
    watcher.restart(&world);
    for mut watcher in [watcher.backed_up(&world), watcher] {
        watcher.sync(&mut world);
        assert_eq!(figures(watcher.balance(&world)), owner.balance(&world));
        assert_eq!(watcher.wallet.info().descriptors, owner.wallet.info().descriptors);
        assert_eq!(watcher.wallet.vault(), Err(Error::WatchOnly));
        assert_eq!(watcher.order(&mut world, send(&to.token_address, 1)), Err(Error::WatchOnly));
    }
}
