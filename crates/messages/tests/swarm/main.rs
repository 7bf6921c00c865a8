//! Relays, leaves and providers in memory, honest or not.

mod budgets;
mod disputes;
mod fetching;
mod floods;
mod lines;
mod net;
