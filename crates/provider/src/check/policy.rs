//! Finds the mempool settings that would make traders' transactions fail.
//!
//! Most releases don't report these settings, so each is probed with `testmempoolaccept`. A full
//! node checks a transaction's shape and its conflicts before it looks up the inputs. An unsigned
//! probe therefore shows the policy, and can never enter the mempool.

use bitcoin::absolute::LockTime;
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::hashes::Hash;
use bitcoin::script::PushBytesBuf;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid};
use kestrel_chain::Pow;
use kestrel_messages::limits::{MAX_ESTIMATE_KVB, MAX_PAYLOAD_BYTES};
use kestrel_network::Network;
use serde::Deserialize;
use serde_json::json;

use super::{Findings, Grade};
use crate::limits::{RECOVERY_DATA_BYTES, SAMPLED_TRANSACTIONS};
use crate::{BaseNode, RpcError};

/// What the rest of a probe leaves for its data, within the standard 100,000 virtual bytes.
const LARGEST_DATA_BYTES: usize = RECOVERY_DATA_BYTES - 200;
/// `OP_RETURN`, and the opcode and length of a push of 76 to 255 bytes.
const SHORT_PUSH_BYTES: usize = 3;

pub fn check(findings: &mut Findings, base: &BaseNode, network: &Network) {
    let mut warn = |message: String| findings.add("relay", Grade::Warning, message);
    let dust = kestrel_messages::dust(&network.coin_prefix);
    let is_litecoin = network.chain.pow == Pow::Scrypt;
    match (Prober { base, dust, is_litecoin }).troubles() {
        Ok(troubles) => troubles.into_iter().for_each(warn),
        // Software with no such call has none of these settings either.
        Err(error) if error.is_unknown_method() => {}
        Err(error) => warn(format!("cannot test the mempool's rules: {error}")),
    }
}

struct Prober<'a> {
    base: &'a BaseNode,
    /// The base coin that wallets put in each token output.
    dust: u64,
    is_litecoin: bool,
}

impl Prober<'_> {
    fn troubles(&self) -> Result<Vec<String>, RpcError> {
        let mut troubles = Vec::new();
        let unknown = OutPoint::new(Txid::from_byte_array([1; 32]), 0);
        let refusal = |data_bytes| {
            let reason = self.verdict(unknown, data_bytes)?;
            Ok::<_, RpcError>((!reason.contains("missing")).then_some(reason))
        };
        let advice = format!("set datacarrier=1 and datacarriersize={RECOVERY_DATA_BYTES}");
        match refusal(MAX_PAYLOAD_BYTES - SHORT_PUSH_BYTES)?.as_deref() {
            Some("dust") => troubles.push(
                "the full node takes token outputs for dust; remove its dustrelayfee setting"
                    .into(),
            ),
            Some(reason) => troubles
                .push(format!("the full node refuses token transfers ({reason:?}); {advice}")),
            None if refusal(LARGEST_DATA_BYTES)?.is_some() => troubles.push(format!(
                "the full node refuses some or all recoveries of detached tokens; {advice}"
            )),
            None => {}
        }

        let floor = self.base.fee_floor()?;
        if floor > MAX_ESTIMATE_KVB {
            troubles.push(format!(
                "the mempool takes nothing under {floor} units a kvB, which is more than wallets pay unasked; lower minrelaytxfee or raise maxmempool"
            ));
        }

        match self.replaces()? {
            Some(false) => troubles.push(
                "the full node refuses fee bumps and cancellations; set mempoolreplacement=1".into(),
            ),
            // Only Litecoin Core has the setting, and there it is off by default.
            None if self.is_litecoin => troubles.push(
                "no replaceable transaction is in the mempool to test fee bumps with; make sure of mempoolreplacement=1".into(),
            ),
            _ => {}
        }
        Ok(troubles)
    }

    /// Whether the full node considers a rival to a replaceable transaction. None if it has none.
    fn replaces(&self) -> Result<Option<bool>, RpcError> {
        let rpc = self.base.rpc();
        let pending: Vec<Txid> = rpc.call("getrawmempool", json!([]))?;
        let sample = pending.iter().take(SAMPLED_TRANSACTIONS).map(|txid| json!([txid]));
        let replaceable = rpc
            .batch::<String>("getrawtransaction", sample)?
            .into_iter()
            .filter_map(|hex| deserialize_hex::<Transaction>(&hex.ok()?).ok())
            .find(Transaction::is_explicitly_rbf);
        let Some(replaceable) = replaceable else { return Ok(None) };
        let reason = self.verdict(replaceable.input[0].previous_output, 0)?;
        Ok(Some(reason != "txn-mempool-conflict"))
    }

    /// Why the mempool refuses a spend of `previous_output` to two token outputs and `data_bytes` of data.
    fn verdict(&self, previous_output: OutPoint, data_bytes: usize) -> Result<String, RpcError> {
        const METHOD: &str = "testmempoolaccept";
        #[derive(Deserialize)]
        struct Verdict {
            #[serde(rename = "reject-reason")]
            reason: String,
        }
        let data = PushBytesBuf::try_from(vec![0; data_bytes]).expect("far below 4 GB");
        let taproot = ScriptBuf::from_bytes([&[0x51, 32][..], &[1; 32]].concat());
        let token = TxOut { value: Amount::from_sat(self.dust), script_pubkey: taproot };
        let probe = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn { previous_output, ..TxIn::default() }],
            // Bitcoin Core 29 and later let a transaction's first output of dust pass this check.
            output: vec![
                token.clone(),
                token,
                TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(data) },
            ],
        };
        let [Verdict { reason }] =
            self.base.rpc().call(METHOD, json!([[serialize_hex(&probe)]]))?;
        Ok(reason)
    }
}
