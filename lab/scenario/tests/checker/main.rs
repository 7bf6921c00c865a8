//! Each rule of the checker passes a good record and fails a bad one.

mod figures;
mod load;
mod promises;
mod stage;
mod wallets;
