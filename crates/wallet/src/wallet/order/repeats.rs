//! Warns of a payment that looks like one which the wallet has made already.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::{Payee, PaymentLink, State, Units};
use crate::base::tidy_address;
use crate::intents::Action;
use crate::wallet::Wallet;

/// The newest order that has paid an address, or still may.
struct Earlier {
    /// The start of a sentence, such as "Item 7 has already paid".
    subject: String,
    amounts: Vec<Units>,
}

/// Gathers them, for the addresses that have none yet.
struct Search<'a> {
    open: BTreeSet<&'a str>,
    found: BTreeMap<&'a str, Earlier>,
}

impl Search<'_> {
    fn note(&mut self, subject: &str, payees: &[Payee]) {
        for payee in payees {
            let Some(address) = self.open.take(payee.to.as_str()) else { continue };
            let amounts = payees.iter().filter(|it| it.to == address).map(|it| it.amount).collect();
            self.found.insert(address, Earlier { subject: subject.into(), amounts });
        }
    }
}

impl Wallet {
    /// A link is one request, so a second payment of it is likely a slip.
    pub fn caution_for_link(&self, link: &PaymentLink) -> Option<String> {
        let (_, Earlier { subject, amounts }) =
            self.earlier_payments([link.address.as_str()].into(), None).pop_first()?;
        let is_same = link.amount.is_some_and(|sum| amounts.contains(&sum));
        let what = if is_same { "this amount to " } else { "" };
        Some(format!("{subject} {what}this link's address."))
    }

    /// `own` is the number under which the order itself waits for a signer.
    pub(super) fn cautions_for_list(&self, action: &Action, own: Option<u64>) -> Vec<String> {
        let Action::SendMany(payees) = action else { return Vec::new() };
        let tidied = Vec::from_iter(payees.iter().map(|it| (tidy_address(&it.to), it.amount)));
        let numbered = || tidied.iter().zip(1..);

        let mut seen = BTreeMap::new();
        let mut twins = numbered().filter_map(|((to, amount), number)| {
            let first = *seen.entry((to, amount.0)).or_insert(number);
            (first != number).then(|| {
                format!(
                    "Payees {first} and {number} of this list have the same address and amount."
                )
            })
        });
        let earlier = self.earlier_payments(tidied.iter().map(|(to, _)| &**to).collect(), own);
        let mut paid = numbered().filter_map(|((to, amount), number)| {
            let Earlier { subject, .. } =
                earlier.get(&**to).filter(|it| it.amounts.contains(amount))?;
            Some(format!("{subject} this amount to payee {number} of this list."))
        });
        [first_of(&mut paid), first_of(&mut twins)].into_iter().flatten().collect()
    }

    fn earlier_payments<'a>(
        &self,
        addresses: BTreeSet<&'a str>,
        own: Option<u64>,
    ) -> BTreeMap<&'a str, Earlier> {
        let mut search = Search { open: addresses, found: BTreeMap::new() };
        let waiting = self.waiting.iter();
        for (number, order) in
            waiting.filter(|(at, it)| Some(*at) != own && !self.is_carried_out(it))
        {
            let subject = format!("Unsigned order {number} is not placed yet, but may still pay");
            search.note(&subject, &order.payees());
        }
        for id in (1..=self.activities.last_id()).rev() {
            if search.open.is_empty() {
                break;
            }
            let is_sought = |to: &String| search.open.contains(to.as_str());
            let listed = self.batches.find(id).map_or(&[][..], |(it, place)| &it.parts[place].1);
            let has_payee = listed.iter().any(|it| is_sought(&it.to))
                || self.activities.is(id, |it| it.to.as_ref().is_some_and(is_sought));
            let Some(item) = has_payee.then(|| self.activity(id).ok()).flatten() else { continue };
            let subject = match item.state {
                State::Conflicted if item.payee_paid_by.is_some() => {
                    format!("A replacement of item {id} has already paid")
                }
                State::Cancelled | State::Conflicted => continue,
                State::Confirmed | State::Final => format!("Item {id} has already paid"),
                _ => format!("Item {id} is not mined yet, but may still pay"),
            };
            let leg = item.tokens.filter(|it| it.0 != 0).or(item.coin);
            let amount = Units(-leg.map_or(0, |it| it.0));
            search.note(&subject, &item.payees);
            search.note(&subject, item.to.map(|to| Payee { to, amount }).as_slice());
        }
        search.found
    }
}

/// The first of some repeats, and how many follow.
fn first_of(repeats: &mut impl Iterator<Item = String>) -> Option<String> {
    let first = repeats.next()?;
    Some(match repeats.count() {
        0 => first,
        1 => format!("{first} 1 more is a repeat too."),
        more => format!("{first} {more} more are repeats too."),
    })
}
