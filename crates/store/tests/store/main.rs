//! The store against a plain map, through restarts, rollbacks, power cuts and damage.

mod below_release;
mod bundle_log;
mod damage;
mod false_release;
mod format;
mod journal;
mod orphans;
mod overtaken;
mod power;
mod release;
mod routes;
mod run_log;
mod snapshots;
mod trail;
mod undo;
mod world;
