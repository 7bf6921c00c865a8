//! Signing the rest of a list anew at a higher fee, when providers refuse a part and so no child can help.
//!
//! Each new part spends the change of the new part before it, and has the old one's payments and item.
//! The first new part conflicts with its old version, so no chain holds two versions of any part.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Psbt, Txid};

use crate::base::{Fee, Net, OUTPUT_VBYTES, Result, output, value_of};
use crate::intents::{Item, Role};
use crate::keys::Branch;
use crate::plans::{Draft, Funded, Gate, Later, Plan, Planner, Purse, Series};

/// A later part, still on the inputs of its old version.
struct Version {
    id: u64,
    old: Txid,
    /// The change of the old part before it.
    line: OutPoint,
    draft: Draft,
    least: Net,
    fee: u64,
}

/// In the order of their list.
pub(crate) struct Versions(Vec<Version>);

impl Later {
    /// The items that get a new version.
    pub fn items(&self) -> Vec<u64> {
        match self {
            Self::Versions(Versions(versions)) => versions.iter().map(|it| it.id).collect(),
            Self::None | Self::Parts(_) => Vec::new(),
        }
    }
}

impl Versions {
    /// Moves each onto the new version of the part before it.
    pub fn append_to(self, series: &mut Series, gate: &Gate) -> Result<()> {
        // The place in the series of each old part's new version.
        let (rate, mut renewed) = (series.first().plan.funded.rate, BTreeMap::new());
        for Version { id, old, line, mut draft, least, fee } in self.0 {
            let change = series.last().change(gate).expect("every part has change");
            renewed.insert(line.txid, series.steps().len() - 1);
            for (input, prevout) in &mut draft.inputs {
                let from = match input.previous_output {
                    from if from == line => change,
                    OutPoint { txid, vout } if let Some(&new) = renewed.get(&txid) => {
                        series.steps()[new].output(gate, vout as usize).expect("versions pay alike")
                    }
                    _ => continue,
                };
                *input = gate.network.input(from.outpoint);
                *prevout = output(from.value, gate.keys.script(from.key));
            }
            let brought = value_of(draft.inputs.iter().map(|(_, prevout)| prevout));
            let left = brought - value_of(&draft.outputs) - fee;
            let left = output(left, gate.keys.next_script(Branch::CoinChange));
            let mut psbt = draft.finish(Some(left), gate.network.mark)?;
            gate.put_tag(&mut psbt, &gate.continuation(), Some(change.outpoint))?;
            gate.keep_key_of_list(&mut psbt, id, old)?;
            let funded = Funded { psbt, fee, rate, change: true };
            series.push(gate, Plan { least, ..Plan::of(Item::Old(id), Role::Deal, funded) })?;
        }
        Ok(())
    }
}

impl Planner<'_> {
    /// The parts that follow `txid`, as far as their owner still wants them. If there are any, it also
    /// gives the base coin that they need of its change.
    pub fn redraft_later_parts(
        &self,
        (id, mut txid): (u64, Txid),
        rate: u64,
    ) -> Result<(Later, Option<u64>)> {
        let (_, batch) = self.batches.of(id).unwrap_or_default();
        let mut versions = Vec::new();
        for &id in batch.iter().skip_while(|&&part| part != id).skip(1) {
            let Some(line) = self.coin_change(txid, &self.graph.txs[&txid]) else { break };
            let item = self.activities.get(id)?;
            let on_line = item.versions(self.graph, Role::Deal).filter(|(txid, known)| {
                known.input_of(&line).is_some() && !known.dead && !self.view().is_withdrawn(*txid)
            });
            let signed = on_line.filter_map(|(txid, it)| Some((txid, it, it.made.as_ref()?)));
            let Some((old, known, made)) = signed.last() else { break };
            let draft = self.redraft(known, made)?;
            let fee = Fee::at(rate).of(draft.vbytes() + OUTPUT_VBYTES);
            let least = self.net_before_fee(old, made);
            versions.push(Version { id, old, line, draft, least, fee });
            txid = old;
        }
        let reserve = versions.iter().rev().fold(0, |reserve, version| {
            let Version { draft, line, fee, .. } = version;
            let others = draft.inputs.iter().filter(|(input, _)| input.previous_output != *line);
            let needed = value_of(&draft.outputs) + fee + reserve;
            needed.saturating_sub(value_of(others.map(|(_, prevout)| prevout)))
        });
        let reserve = (!versions.is_empty()).then_some(reserve);
        Ok((Later::Versions(Versions(versions)), reserve))
    }
}

impl Purse<'_> {
    /// Gives a part's new version the tag of the list's key, if the `old` one has it and the new one lacks it.
    pub fn keep_key_of_list(&self, psbt: &mut Psbt, id: u64, old: Txid) -> Result<()> {
        let first = self.batches.of(id).map(|(_, items)| items[0]);
        let keys = first.into_iter().flat_map(|first| self.requests.bound_to(first));
        for tagger in keys.map(|key| self.tagger(key)) {
            let new = &psbt.unsigned_tx;
            if tagger.has_tagged(old, &self.graph.txs[&old].tx)
                && !tagger.has_tagged(new.compute_txid(), new)
            {
                self.put_tag(psbt, &tagger, None)?;
            }
        }
        Ok(())
    }
}
