//! `kestrel inspect`, run as a user would.

mod programs;

use bitcoin::consensus::serialize;
use bitcoin::constants::genesis_block;
use bitcoin::{Network, block};
use kestrel_chain::{Header, Params};
use serde_json::Value;

/// The JSON that the command prints for a file with these bytes, or its complaint.
fn inspect(args: &str, bytes: &[u8]) -> Result<Value, String> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("input"), bytes).unwrap();
    programs::kestrel(folder.path(), &format!("inspect {args} input"))
}

#[test]
fn a_block_is_read_as_bytes_or_hex() {
    let block = genesis_block(Network::Bitcoin);
    let mut raw = serialize(&block);
    let report = inspect("block --mark 3B", &raw).unwrap();
    assert_eq!(report["hash"], block.block_hash().to_string());
    assert_eq!((&report["transactions"], &report["marked"]), (&1.into(), &1.into()));
    assert_eq!(
        inspect("block --mark 0x3b", format!("{}\r\n", hex::encode(&raw)).as_bytes()),
        Ok(report)
    );

    assert!(inspect("block --mark 100", &raw).unwrap_err().contains("one byte in hex"));
    assert!(inspect("block", &raw[..200]).unwrap_err().contains("cut short"));
    assert!(inspect("block", b"").unwrap_err().contains("is empty"));
    raw[150] ^= 1;
    assert!(inspect("block", &raw).unwrap_err().contains("Merkle root"));
}

#[test]
fn the_first_bad_header_is_named() {
    let next = |last: &Header| {
        let version = block::Version::from_consensus(4);
        let mut header =
            Header { version, prev_blockhash: last.block_hash(), time: last.time + 1, ..*last };
        Params::bitcoin_regtest().mine(&mut header).then_some(header)
    };
    let headers: Vec<_> = std::iter::successors(Some(genesis_block(Network::Regtest).header), next)
        .skip(1)
        .take(9)
        .collect();
    let mut bytes: Vec<u8> = headers.iter().flat_map(serialize).collect();
    let args = "headers --chain bitcoin-regtest --start-height 1";
    let report = inspect(args, &bytes).unwrap();
    assert_eq!(
        (&report["tip"], &report["height"]),
        (&headers[8].block_hash().to_string().into(), &9.into())
    );

    assert!(inspect(args, &bytes[..700]).unwrap_err().contains("header 9 "));
    assert!(inspect("headers --chain bitcoin", &bytes).unwrap_err().contains("header 0 "));
    assert!(inspect("headers --chain signet", &bytes).unwrap_err().contains("not of `signet`"));
    bytes[4 * 80 + 10] ^= 1;
    assert!(inspect(args, &bytes).unwrap_err().contains("header 5 "));
}
