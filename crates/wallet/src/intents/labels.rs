//! The owner's labels for addresses and items.

use std::collections::BTreeMap;

use bitcoin::{Script, ScriptBuf};
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Labelled {
    /// A script's token address and its base-coin address share one label.
    Script(ScriptBuf),
    /// An item keeps its label when a higher fee replaces its transaction.
    Item(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Text {
    pub label: String,
    /// The address by which a script was named, if that was a token address.
    pub token_address: Option<String>,
}

/// The payer who had an address until an [earlier release](crate::wallet::convert) gave it to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EarlierPayer {
    /// The last block whose deposits are that payer's.
    pub until: u32,
    pub label: Option<String>,
}

#[derive(Default)]
pub(crate) struct Labels {
    pub texts: BTreeMap<Labelled, Text>,
    /// The label that each address had last, which was its earlier payer's.
    removed: BTreeMap<ScriptBuf, String>,
    /// Oldest first.
    pub earlier: BTreeMap<ScriptBuf, Vec<EarlierPayer>>,
}

impl Labels {
    pub fn set(&mut self, subject: Labelled, text: Text) {
        if !text.label.is_empty() {
            self.texts.insert(subject, text);
        } else if let (Some(old), Labelled::Script(script)) = (self.texts.remove(&subject), subject)
        {
            self.removed.insert(script, old.label);
        }
    }

    /// Notes that an address goes to another payer after the block at height `until`.
    pub fn pass_on(&mut self, script: ScriptBuf, until: u32) {
        let (label, payers) =
            (self.removed.remove(&script), self.earlier.entry(script).or_default());
        payers.pop_if(|last| last.label == label);
        payers.push(EarlierPayer { until, label });
    }

    pub fn set_earlier(&mut self, script: ScriptBuf, payers: Vec<EarlierPayer>) {
        self.earlier.insert(script, payers);
    }

    pub fn get(&self, subject: &Labelled) -> Option<String> {
        self.texts.get(subject).map(|text| text.label.clone())
    }

    /// The label of whoever had an address at the `block` of a deposit.
    pub fn of_deposit(&self, script: &Script, block: Option<BlockId>) -> Option<String> {
        let mut payers = self.earlier.get(script).into_iter().flatten();
        let earlier = block.and_then(|block| payers.find(|payer| block.height <= payer.until));
        earlier.map_or_else(|| self.of_script(script), |payer| payer.label.clone())
    }

    pub fn of_script(&self, script: &Script) -> Option<String> {
        self.get(&Labelled::Script(script.into()))
    }
}
