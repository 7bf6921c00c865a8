//! The owner's labels for addresses and items, and their exchange as BIP329.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Script, ScriptBuf, Txid};
use serde::{Deserialize, Serialize};

use crate::api::{ImportedLabels, Label};
use crate::base::{Destination, Error, MAX_LABEL_CHARS, MAX_LABELS_FILE_BYTES, Result, one_line};
use crate::intents::{EarlierPayer, Labelled, Text};
use crate::keys::{Branch, KeyId};
use crate::storage::Record;
use crate::wallet::{Report, Wallet};

/// One line of a BIP329 file. Other wallets add fields, which are ignored.
#[derive(Serialize, Deserialize)]
struct Bip329 {
    #[serde(rename = "type")]
    kind: String,
    #[serde(rename = "ref")]
    reference: String,
    label: Option<String>,
    /// Kestrel's own field: the token address by which the owner knows `reference`.
    #[serde(skip_serializing_if = "Option::is_none")]
    token_address: Option<String>,
    /// Kestrel's own field too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_payers: Vec<EarlierPayer>,
}

pub(crate) fn read_label(text: &str) -> Result<String, String> {
    Some(one_line(text))
        .filter(|label| label.chars().count() <= MAX_LABEL_CHARS)
        .ok_or_else(|| format!("a label has at most {MAX_LABEL_CHARS} characters"))
}

/// BIP329 has no limit on a label, and lets a reader shorten one.
pub(crate) fn shortened(text: &str) -> String {
    let cut = |_| String::from_iter(one_line(text).chars().take(MAX_LABEL_CHARS - 1).chain(['…']));
    read_label(text).unwrap_or_else(cut)
}

impl Wallet {
    /// Sets or removes a label, and gives it as it is kept.
    pub fn set_label(&mut self, Label { address, item, label }: Label) -> Result<Label> {
        let label = read_label(&label).map_err(Error::BadRequest)?;
        let (subject, token_address) = match (address, item) {
            (Some(address), None) => self.report().labelled_address(&address)?,
            (None, Some(id)) => self.activities.get(id).map(|_| (Labelled::Item(id), None))?,
            _ => return Err(Error::BadRequest("give either `address` or `item`".into())),
        };
        let text = Text { label, token_address };
        let kept = self.report().describe_label(&subject, &text);
        self.record(Record::Labelled { subject, text });
        Ok(kept)
    }

    pub(crate) fn label_own_script(&mut self, script: ScriptBuf, label: String) {
        let text = Text { label, token_address: None };
        self.record(Record::Labelled { subject: Labelled::Script(script), text });
    }

    /// Those of addresses come first.
    pub fn labels(&self) -> Vec<Label> {
        self.labels
            .texts
            .iter()
            .map(|(subject, text)| self.report().describe_label(subject, text))
            .collect()
    }

    /// The labels as BIP329. Other wallets can't read a token address, so each is written as the base
    /// chain's address of the same script. The format has no name for an item without a transaction.
    pub fn export_labels(&self) -> String {
        let records = self.labels.texts.iter().filter_map(|(subject, text)| {
            let (kind, reference) = match subject {
                Labelled::Script(script) => ("addr", self.network.address_of(script)?),
                Labelled::Item(id) => ("tx", self.report().own_txid(*id)?.to_string()),
            };
            let Text { label, token_address } = text.clone();
            let (kind, label) = (kind.into(), Some(label));
            Some(Bip329 { kind, reference, label, token_address, earlier_payers: Vec::new() })
        });
        let reused = self.labels.earlier.iter().filter_map(|(script, payers)| {
            let has_label = payers.iter().any(|it| it.label.is_some())
                || self.labels.of_script(script).is_some();
            let reference = self.network.address_of(script).filter(|_| has_label)?;
            let (kind, earlier_payers) = ("addr".into(), payers.clone());
            Some(Bip329 { kind, reference, label: None, token_address: None, earlier_payers })
        });
        // A reader that keeps only an address's last line gets its label.
        reused
            .chain(records)
            .map(|it| serde_json::to_string(&it).expect("strings encode") + "\n")
            .collect()
    }

    /// Adds the labels of a BIP329 file, and replaces none. A file with a bad line adds nothing.
    pub fn import_labels(&mut self, file: &str) -> Result<ImportedLabels> {
        if file.len() > MAX_LABELS_FILE_BYTES {
            let most = MAX_LABELS_FILE_BYTES >> 20;
            return Err(Error::BadRequest(format!("a file of labels has at most {most} MiB")));
        }
        let lines = file.trim_start_matches('\u{feff}').lines().zip(1..);
        let records = lines.filter(|(line, _)| !line.trim().is_empty()).map(|(line, number)| {
            self.report()
                .read_record(line)
                .map_err(|cause| Error::BadRequest(format!("line {number} of the labels: {cause}")))
        });
        let (mut counts, mut texts) = (ImportedLabels::default(), BTreeMap::<_, Text>::new());
        for record in records.collect::<Result<Vec<_>, _>>()? {
            match record {
                // Some programs write a line for each of a transaction's tags.
                Some(Record::Labelled { subject, text }) => {
                    let Text { label, .. } = texts.entry(subject).or_insert(text.clone());
                    if *label != text.label && !label.split(", ").any(|it| it == text.label) {
                        *label = shortened(&format!("{label}, {}", text.label));
                    }
                }
                Some(Record::EarlierPayers { script, payers }) => {
                    if !self.labels.earlier.contains_key(&script) {
                        self.record(Record::EarlierPayers { script, payers });
                    }
                }
                _ => counts.skipped += 1,
            }
        }
        for (subject, text) in texts {
            match self.labels.get(&subject) {
                Some(own) if own != text.label => counts.conflicting += 1,
                Some(_) => counts.imported += 1,
                None => {
                    self.record(Record::Labelled { subject, text });
                    counts.imported += 1;
                }
            }
        }
        Ok(counts)
    }
}

impl Report<'_> {
    /// No address had been given to a payer before the genesis, though its deposits may be found later.
    pub fn label_of_deposit(&self, script: &Script, txid: Txid) -> Option<String> {
        match self.graph.txs.get(&txid) {
            Some(known) if self.precedes_genesis(known) => None,
            known => self.labels.of_deposit(script, known.and_then(|it| it.block)).or_else(|| {
                let key = self.keys.owner(script).filter(|key| key.branch.is_deposit())?;
                self.label_of_customer(key.index)
            }),
        }
    }

    /// The two addresses of a deposit index share a label, which is saved once.
    pub fn label_of_customer(&self, index: u32) -> Option<String> {
        let script = |branch| self.keys.script(KeyId { branch, index });
        Branch::DEPOSITS.into_iter().find_map(|branch| self.labels.of_script(&script(branch)))
    }

    fn labelled_address(&self, address: &str) -> Result<(Labelled, Option<String>)> {
        Ok(match self.network.destination(address)? {
            Destination::Coin(script) => (Labelled::Script(script), None),
            Destination::Tokens(owner) => {
                (Labelled::Script(owner.script().into()), Some(owner.to_string()))
            }
        })
    }

    pub fn labels_of<'a>(&self, addresses: impl Iterator<Item = &'a String>) -> Option<String> {
        // Reading an address takes a while, and most wallets have no labels.
        let addresses = addresses.take_while(|_| !self.labels.texts.is_empty());
        let labels = addresses.filter_map(|it| self.labels.get(&self.labelled_address(it).ok()?.0));
        let labels = Vec::from_iter(BTreeSet::from_iter(labels));
        (!labels.is_empty()).then(|| labels.join(", "))
    }

    fn describe_label(&self, subject: &Labelled, text: &Text) -> Label {
        let label = text.label.clone();
        match subject {
            Labelled::Item(id) => Label { address: None, item: Some(*id), label },
            Labelled::Script(script) => {
                let own = self.keys.owner(script).map(|key| self.address_of(key));
                let named = own.or_else(|| text.token_address.clone());
                let address = named.or_else(|| self.network.address_of(script));
                Label { address, item: None, label }
            }
        }
    }

    /// The transaction that stands for an item alone. For an offer that is its opening, since one
    /// purchase may take several offers.
    fn own_txid(&self, id: u64) -> Option<Txid> {
        let item = self.activities.get(id).ok()?;
        let opening = self.listing(item).map(|(lot, _)| lot.txid);
        opening.or_else(|| self.state_of(item).1).or(item.txs.first().map(|(txid, _)| *txid))
    }

    /// None for a record that is sound, and of no use to this wallet.
    fn read_record(&self, line: &str) -> Result<Option<Record>, String> {
        let Bip329 { kind, reference, label, token_address, earlier_payers } =
            serde_json::from_str(line).map_err(
                |_| "BIP329 has one JSON object on each line, with `type`, `ref` and `label`",
            )?;
        let item = || self.graph.txs.get(&reference.parse::<Txid>().ok()?)?.activity;
        let named = match kind.as_str() {
            "addr" => self.labelled_address(&reference).ok().map(|plain| {
                let as_token = token_address.and_then(|it| self.labelled_address(&it).ok());
                as_token.filter(|it| it.0 == plain.0).unwrap_or(plain)
            }),
            "tx" => item().map(|id| (Labelled::Item(id), None)),
            _ => None,
        };
        if let (Some((Labelled::Script(script), _)), None, [_, ..]) =
            (&named, &label, &earlier_payers[..])
        {
            let read =
                |it: EarlierPayer| EarlierPayer { label: it.label.as_deref().map(shortened), ..it };
            let payers = earlier_payers.into_iter().map(read).collect();
            return Ok(Some(Record::EarlierPayers { script: script.clone(), payers }));
        }
        let Some(((subject, token_address), label)) = named.zip(label) else { return Ok(None) };
        let label = shortened(&label);
        Ok((!label.is_empty())
            .then_some(Record::Labelled { subject, text: Text { label, token_address } }))
    }
}
