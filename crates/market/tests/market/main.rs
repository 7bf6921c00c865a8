//! The book and its spreading on made-up ledgers, and live swaps between real wallets.

#[allow(dead_code)]
#[path = "../../../wallet/tests/trading/cheat.rs"]
mod cheat;
#[allow(dead_code)]
#[path = "../../../wallet/tests/trading/providers.rs"]
mod providers;
#[allow(dead_code)]
#[path = "../../../wallet/tests/trading/trader.rs"]
mod trader;
#[allow(dead_code)]
#[path = "../../../wallet/tests/trading/world.rs"]
mod world;

mod best;
mod chart_chain;
mod listing;
mod live;
mod prices;
mod shortlists;
mod spreading;
mod standby;
mod stock;
mod swarm;
mod trading;
