//! Providers, lite nodes and a simulated base chain, run together over real sockets and files.

mod api;
mod bench;
mod callers;
mod certificates;
mod contact;
mod datagrams;
mod following;
mod history;
mod keys;
mod metrics;
mod offers;
mod refusals;
mod release;
mod roots;
mod roster;
#[cfg(unix)]
mod runs;
mod swarm;
mod tables;
mod trader;
mod unhelpful;
mod wallet;
