//! Fuzz targets: what to do with arbitrary bytes, and good inputs to start from.
//!
//! `fuzz/` runs them under libFuzzer. This crate's tests run each on a few hundred random changes
//! to its seeds. A target panics if the product does, or if the product gives a wrong answer.

mod api;
mod blocks;
mod datagram;
mod files;
mod fixture;
mod index;
mod kept;
mod machine;
mod market;
mod peers;
mod quic;
mod releases;
mod rpc;
mod runs;
mod storage;
mod traders;
mod trading;
mod transport;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    blocks::HEADERS,
    blocks::RAW_BLOCK,
    blocks::BUNDLE,
    blocks::TRANSACTIONS,
    runs::RUN,
    runs::RUN_PARTS,
    runs::FALSE_PROOF,
    runs::RUN_PROOF,
    machine::MESSAGE,
    machine::MACHINE,
    market::MARKET,
    storage::RELEASE,
    storage::FOLDER_DAMAGE,
    files::NETWORK_FILE,
    files::NOTICE,
    files::TEXT,
    trading::WALLET_FILE,
    trading::WALLET_QUERY,
    trading::BOOK,
    trading::LIVE_SWAP,
    transport::TLS,
    transport::TLS_IDENTITY,
    quic::QUIC,
    datagram::DATAGRAM,
    transport::FRAMES,
    transport::NOISE,
    api::HTTP,
    rpc::RPC,
    kept::BLAME_FILE,
    kept::NOTICES,
    kept::VOTES_FILE,
    releases::ATTESTATIONS,
    releases::SUMS,
    trading::WALLET_TEXT,
    trading::ENDING,
    index::INDEX_OBJECT,
    index::INDEX_LOOKUP,
    index::RELAYING,
];

/// # Panics
/// If there is no such target.
pub fn target(name: &str) -> &'static Target {
    TARGETS
        .iter()
        .find(|target| target.name == name)
        .unwrap_or_else(|| panic!("there is no target `{name}`"))
}
