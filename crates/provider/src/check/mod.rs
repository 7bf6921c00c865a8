//! Tells an operator whether the full node and the key are fit for a provider, and what to change if not.

mod policy;

use std::time::Duration;

use kestrel_chain::Bundle;
use kestrel_network::{Network, Provider, PublicKey, Roster};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::base::ChainInfo;
use crate::limits::{
    CLOCK_SLACK_S, OLDEST_LITECOIN_VERSION, OLDEST_VERSION, UPGRADE_SLACK_BLOCKS,
    USUAL_INCREMENTAL_FEE,
};
use crate::{BaseNode, OfflineIndex, RpcError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Grade {
    Ok,
    /// The provider will run, but serve less well than it could.
    Warning,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub subject: &'static str,
    pub grade: Grade,
    pub message: String,
}

/// The fields of `getnetworkinfo` that matter here.
#[derive(Deserialize)]
struct NetworkInfo {
    version: u32,
    subversion: String,
    connections: Option<u32>,
    localrelay: Option<bool>,
    timeoffset: Option<i64>,
    incrementalfee: Option<f64>,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn add(&mut self, subject: &'static str, grade: Grade, message: impl ToString) {
        self.0.push(Finding { subject, grade, message: message.to_string() });
    }
}

/// Changes nothing. `roster` is the newest that the provider knows. If it is `running`, it is dialled too.
pub fn check(
    base: &BaseNode,
    network: &Network,
    roster: &Roster,
    key: &PublicKey,
    index: &OfflineIndex,
    running: bool,
) -> Vec<Finding> {
    let mut findings = Findings::default();
    match roster.find(key) {
        Some(listed) => findings.add(
            "key",
            Grade::Ok,
            format!("in roster {} as {:?}", roster.number, listed.name),
        ),
        None => {
            let message = format!(
                "not in roster {}; send {key} and your address to the maintainer",
                roster.number
            );
            findings.add("key", Grade::Warning, message);
        }
    }
    if let Some(listed) = roster.find(key).filter(|_| running) {
        check_address(&mut findings, network, listed);
    }
    match base.rpc().call("getnetworkinfo", json!([])) {
        Ok(info) => {
            let chain = base.chain_info().map(|it| it.chain).unwrap_or_default();
            check_software(&mut findings, &info, &chain)
        }
        Err(error) => {
            findings.add("rpc", Grade::Failed, error);
            return findings.0;
        }
    }
    match base.ready(network) {
        Ok(info) => {
            check_blocks(&mut findings, base, network, &info);
            check_history(&mut findings, base, network, &info);
            check_index(&mut findings, index, &info);
            policy::check(&mut findings, base, network);
        }
        Err(cause) => findings.add("chain", Grade::Failed, cause),
    }
    check_calls(&mut findings, base);
    findings.0
}

/// Without arguments none of these changes anything, and a full node that allows one at most complains.
fn check_calls(findings: &mut Findings, base: &BaseNode) {
    for method in [
        "estimatesmartfee",
        "getblock",
        "getblockhash",
        "getblockheader",
        "getblockstats",
        "getchaintips",
        "getmempoolentry",
        "getrawmempool",
        "getrawtransaction",
        "gettxout",
        "sendrawtransaction",
        "submitblock",
        "waitforblockheight",
    ] {
        if let Err(error @ RpcError::Forbidden) = base.rpc().call::<Value>(method, json!([])) {
            // Without this one, only the fee rate is worse.
            let grade = if method == "getblockstats" { Grade::Warning } else { Grade::Failed };
            findings.add("rpc", grade, format!("{method}: {error}"));
        }
    }
}

fn block_on<T>(work: impl Future<Output = std::io::Result<T>>) -> std::io::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

fn check_address(findings: &mut Findings, network: &Network, listed: &Provider) {
    match block_on(kestrel_node::visit(network, listed)) {
        Ok(welcome) if welcome.fresh.is_some() => {
            findings.add("address", Grade::Ok, "it answers there, and signs")
        }
        // It then answers no datagram either.
        Ok(_) => {
            let message = "it answers there, but signs nothing until it has its full node's tip";
            return findings.add("address", Grade::Warning, message);
        }
        Err(error) => {
            let message = format!(
                "no answer ({error}); check the router's forwarding, best from outside your network"
            );
            return findings.add("address", Grade::Warning, message);
        }
    }
    match block_on(kestrel_node::ask_by_datagram(network, listed)) {
        Ok(()) => findings.add("udp", Grade::Ok, "it answers datagrams too"),
        Err(error) => {
            let message = format!(
                "no answer by UDP ({error}), so every node that starts waits a second for you and then dials, which takes ten times the bytes; open and forward the port for UDP too"
            );
            findings.add("udp", Grade::Warning, message);
        }
    }
}

/// The oldest release that enforces all of this chain's consensus rules, as a number and by name.
fn oldest_release(info: &NetworkInfo, chain: &str) -> (u32, &'static str) {
    match info.subversion.starts_with("/Litecoin") && chain == "main" {
        true => (OLDEST_LITECOIN_VERSION, "0.21.5.7"),
        false => (OLDEST_VERSION, "0.21.1"),
    }
}

fn check_software(findings: &mut Findings, info: &NetworkInfo, chain: &str) {
    let name = info.subversion.trim_matches('/').escape_debug();
    let (oldest, release) = oldest_release(info, chain);
    if info.version < oldest {
        let message = format!(
            "{name} lacks some of the chain's consensus rules, and could follow a block that the network rejects; install release {release} or later"
        );
        findings.add("rpc", Grade::Failed, message);
    } else {
        findings.add("rpc", Grade::Ok, format!("logged in to {name}"));
    }
    if info.connections == Some(0) {
        findings.add(
            "peers",
            Grade::Warning,
            "the full node has no peers, so it hears of no new blocks",
        );
    }
    if info.localrelay == Some(false) {
        findings.add(
            "relay",
            Grade::Warning,
            "the full node runs with blocksonly=1, so it can't estimate fees",
        );
    }
    if info.incrementalfee.is_some_and(|fee| fee > USUAL_INCREMENTAL_FEE) {
        findings.add(
            "relay",
            Grade::Warning,
            "the full node asks more for a fee bump or a cancellation than wallets pay; remove its incrementalrelayfee setting",
        );
    }
    if let Some(offset) = info.timeoffset.filter(|offset| offset.unsigned_abs() > CLOCK_SLACK_S) {
        findings.add(
            "clock",
            Grade::Warning,
            format!("the full node's clock differs from its peers' by {offset} s"),
        );
    }
}

fn check_blocks(findings: &mut Findings, base: &BaseNode, network: &Network, info: &ChainInfo) {
    let message = format!("{:?} at block {}, with the token's genesis", info.chain, info.blocks);
    findings.add("chain", Grade::Ok, message);

    match base.raw_block(info.bestblockhash).map(|raw| Bundle::from_block(&raw, network.mark)) {
        Ok(Ok(bundle)) => {
            let message = format!("the newest gives a bundle of {} bytes", bundle.wire().len());
            findings.add("blocks", Grade::Ok, message);
        }
        Ok(Err(error)) => {
            findings.add("blocks", Grade::Failed, format!("the newest is unreadable ({error})"));
        }
        Err(error) => findings.add("blocks", Grade::Failed, error),
    }
    if let Err(error) = base.tip_after(0, Duration::from_millis(1)) {
        findings.add("long poll", Grade::Failed, error);
    }
}

/// A restored wallet searches whole blocks from the token's genesis on, so the full node needs them all.
fn check_history(findings: &mut Findings, base: &BaseNode, network: &Network, info: &ChainInfo) {
    let genesis = network.genesis.block;
    let lack = match (base.raw_block(genesis.hash), info.pruneheight) {
        (Ok(_), None) => {
            return findings.add(
                "history",
                Grade::Ok,
                "it is not pruned, and has the genesis block",
            );
        }
        (Ok(_), Some(_)) => "it is set to prune old blocks".to_owned(),
        (Err(_), Some(first)) => format!("it has pruned the blocks below {first}"),
        // A node that started from an AssumeUTXO snapshot fetches the older blocks afterwards.
        (Err(error), None) => format!("it lacks block {} ({error})", genesis.height),
    };
    let message = format!(
        "{lack}, and can't help to restore a wallet that is older than its blocks; set prune=0, and let it download them all"
    );
    findings.add("history", Grade::Warning, message);
}

/// All providers may have to upgrade at once, and no wallet could then be restored until one had its tables.
fn check_index(findings: &mut Findings, index: &OfflineIndex, info: &ChainInfo) {
    let missing = index.missing_blocks(info.pruneheight.unwrap_or(0)..=info.blocks);
    if missing > UPGRADE_SLACK_BLOCKS && index.has_former_index() {
        let message = format!(
            "it is in an earlier release's format, and the new one lacks {missing} blocks; run `kestrel provider index` before you stop the old provider"
        );
        return findings.add("index", Grade::Failed, message);
    }
    let message = match missing {
        0 => "it has every block".to_owned(),
        _ => format!("it lacks {missing} blocks, which the provider reads by itself, newest first"),
    };
    findings.add("index", Grade::Ok, message);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_node_fails_unless_it_has_its_chains_consensus_rules() {
        for (subversion, version, chain, passes) in [
            ("/LitecoinCore:0.21.2.1/", 210_201, "main", false),
            ("/LitecoinCore:0.21.5.6/", 210_506, "main", false),
            ("/LitecoinCore:0.21.5.7/", 210_507, "main", true),
            ("/LitecoinCore:0.21.2.1/", 210_201, "regtest", true),
            ("/Satoshi:0.21.0/", 210_000, "main", false),
            ("/Satoshi:0.21.1/", 210_100, "main", true),
        ] {
            let info = json!({ "version": version, "subversion": subversion });
            let mut findings = Findings::default();
            check_software(&mut findings, &serde_json::from_value(info).unwrap(), chain);
            assert_eq!(matches!(findings.0[0].grade, Grade::Ok), passes, "{subversion} {chain}");
        }
    }
}
