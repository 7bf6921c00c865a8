//! Wallets against a simulated full node, which checks every script, lock and fee that they produce.

mod annexes;
mod chains;
mod cheat;
mod cheating;
mod copies;
mod crashes;
mod false_proofs;
mod late;
mod lookups;
mod making;
mod missing;
mod orders;
mod outputs;
mod payments;
mod providers;
mod quotes;
mod random;
mod random_market;
mod replacing;
mod restoring;
mod searching;
mod trader;
mod truth;
mod two_years;
mod upgrading;
mod world;
