//! Opening the [deposit chains](crate::keys::deposits), and giving their addresses to customers.

use std::collections::BTreeSet;

use crate::api::{Customer, DepositAddresses, NewCustomer, NewCustomers};
use crate::base::{Error, MAX_CUSTOMERS_AT_ONCE, Result};
use crate::keys::{Branch, DepositKeys, KeyId};
use crate::storage::Record;
use crate::wallet::{Wallet, read_label};

pub struct Desk<'a>(pub &'a mut Wallet);

impl Desk<'_> {
    /// What it takes to have addresses for `count` customers.
    pub fn lacking(&self, count: u32) -> Result<DepositKeys> {
        DepositKeys::lacking(&self.0.keys, count)
    }

    /// Adds keys that have been derived. Another copy may have given them out, and no file can tell that
    /// its disk was put back, so the wallet searches again for all of its life.
    pub fn open(&mut self, keys: DepositKeys) -> Result<()> {
        let wanted = self.lacking(keys.indexes.end)?;
        assert_eq!(keys.derived.len(), keys.indexes.len(), "the keys have been derived");
        let known = wanted.indexes.start.checked_sub(keys.indexes.start);
        let known = known.filter(|_| wanted.chains == keys.chains);
        let known =
            known.ok_or_else(|| Error::WrongState("the wallet has been replaced".into()))?;
        let has_more = self.0.add_keys(|_, branch| {
            let chain = Branch::DEPOSITS.iter().position(|it| *it == branch);
            let new = keys.derived.iter().skip(known as usize);
            chain.map_or_else(Vec::new, |chain| new.map(|pair| pair[chain]).collect())
        });
        if has_more {
            self.0.rescan_all();
        }
        Ok(())
    }

    pub fn give(&mut self, request: NewCustomers) -> Result<DepositAddresses> {
        let chosen = self.choose(&request)?;
        let wallet = &mut *self.0;
        if let Some(from) = request.resume_from {
            wallet.record(Record::ResumedDeposits { from });
        }
        let give = |((index, label), asked): ((u32, String), &NewCustomer)| {
            wallet.record(Record::GaveDeposit { index, is_chosen: asked.index.is_none() });
            let [token, coin] = Branch::DEPOSITS.map(|branch| KeyId { branch, index });
            if !label.is_empty() && wallet.report().label_of_customer(index).is_none() {
                wallet.label_own_script(wallet.keys.script(token), label);
            }
            Customer {
                index,
                label: wallet.report().label_of_customer(index),
                token_address: wallet.facts().address_of(token),
                coin_address: wallet.facts().address_of(coin),
            }
        };
        let customers = chosen.into_iter().zip(&request.customers).map(give).collect();
        Ok(DepositAddresses { customers })
    }

    /// Each customer's index and label. It changes nothing, so a refusal uses no address up.
    fn choose(&self, request: &NewCustomers) -> Result<Vec<(u32, String)>> {
        let (Wallet { keys, customers, .. }, report) = (&*self.0, self.0.report());
        let (count, NewCustomers { customers: asked, resume_from }) =
            (keys.deposit_count(), request);
        let bad = |why: String| Err(Error::BadRequest(why));
        let named = Vec::from_iter(asked.iter().filter_map(|it| it.index));
        let after_named = named.iter().max().map_or(0, |last| last.saturating_add(1));
        if count == 0 {
            let why =
                "the wallet has no deposit addresses; `kestrel deposits open COUNT` makes them";
            return Err(Error::WrongState(why.into()));
        } else if asked.len() > MAX_CUSTOMERS_AT_ONCE {
            return bad(format!("one call takes at most {MAX_CUSTOMERS_AT_ONCE} customers"));
        } else if after_named.max(resume_from.unwrap_or(0)) > count {
            return bad(format!("the deposit addresses have the indexes 0 to {}", count - 1));
        } else if BTreeSet::from_iter(&named).len() < named.len() {
            return bad("two customers have the same index".into());
        }
        let next = customers.next(keys).max(after_named);
        let chooses = named.len() < asked.len();
        if (chooses || resume_from.is_some()) && report.coverage().is_rescanning {
            // The search has yet to show which addresses other copies' customers have used.
            return Err(Error::Rescanning(report.scanned()));
        } else if chooses && resume_from.is_none() && customers.is_resumed == Some(false) {
            return Err(Error::DepositsNeedResumption { next });
        }
        let unused = next.max(resume_from.unwrap_or(0))..count;
        let mut unused = unused.filter(|&index| report.label_of_customer(index).is_none());
        let choose = |customer: &NewCustomer| {
            let label = read_label(customer.label.as_deref().unwrap_or_default());
            let label = label.map_err(Error::BadRequest)?;
            let Some(index) = customer.index else {
                return Ok((unused.next().ok_or(Error::NoDepositAddress { count })?, label));
            };
            let why = match report.label_of_customer(index) {
                Some(own) if own == label => return Ok((index, label)),
                Some(_) => "has another label",
                None if customers.has_chosen(index) => "has been given out without an index",
                None => return Ok((index, label)),
            };
            Err(Error::WrongState(format!("deposit index {index} {why}; name another")))
        };
        asked.iter().map(choose).collect()
    }
}
