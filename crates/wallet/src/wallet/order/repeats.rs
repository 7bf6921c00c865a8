//! Warns of a payment that looks like one which the wallet has made already.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_ledger::unpaste;

use crate::api::{Payee, PaymentLink, State, Units};
use crate::intents::Action;
use crate::wallet::Wallet;

/// An address in lower case, and the amount of a payment to it. None stands for any amount.
type Payment = (String, Option<i128>);

/// The history keeps an address as it was typed, and scanners give capitals.
fn payment(to: &str, amount: Option<Units>) -> Payment {
    (unpaste(to).to_ascii_lowercase(), amount.map(|it| it.0))
}

/// Gathers the newest order that has made each payment, or still may.
struct Search {
    open: BTreeSet<Payment>,
    /// The start of a sentence, such as "Item 7 has already paid".
    found: BTreeMap<Payment, String>,
}

impl Search {
    fn seeks_address(&self, to: &str) -> bool {
        let any = payment(to, None);
        self.open.range(&any..).next().is_some_and(|(address, _)| *address == any.0)
    }

    fn answered_by(&self, Payee { to, amount }: &Payee) -> Vec<Payment> {
        let both = [Some(*amount), None].into_iter().map(|amount| payment(to, amount));
        both.filter(|it| self.open.contains(it)).collect()
    }

    fn note(&mut self, subject: &str, payees: &[Payee]) {
        for payee in payees {
            for payment in self.answered_by(payee) {
                self.open.remove(&payment);
                self.found.insert(payment, subject.into());
            }
        }
    }
}

impl Wallet {
    /// A link is one request, so a second payment of it is likely a slip.
    pub fn caution_for_link(&self, link: &PaymentLink) -> Option<String> {
        let sought = [link.amount, None].map(|amount| payment(&link.address, amount));
        let ((_, amount), subject) = self.earlier_payments(sought.into(), None).pop_last()?;
        let what = if amount.is_some() { "this amount to " } else { "" };
        Some(format!("{subject} {what}this link's address."))
    }

    /// `own` is the number under which the order itself waits for a signer.
    pub(super) fn cautions_for_list(&self, action: &Action, own: Option<u64>) -> Vec<String> {
        let Action::SendMany(payees) = action else { return Vec::new() };
        let payments = Vec::from_iter(payees.iter().map(|it| payment(&it.to, Some(it.amount))));
        let numbered = || payments.iter().zip(1..);

        let mut seen = BTreeMap::new();
        let mut twins = numbered().filter_map(|(payment, number)| {
            let first = *seen.entry(payment).or_insert(number);
            (first != number).then(|| {
                format!(
                    "Payees {first} and {number} of this list have the same address and amount."
                )
            })
        });
        let earlier = self.earlier_payments(payments.iter().cloned().collect(), own);
        let mut paid = numbered().filter_map(|(payment, number)| {
            let subject = earlier.get(payment)?;
            Some(format!("{subject} this amount to payee {number} of this list."))
        });
        [first_of(&mut paid), first_of(&mut twins)].into_iter().flatten().collect()
    }

    fn earlier_payments(
        &self,
        sought: BTreeSet<Payment>,
        own: Option<u64>,
    ) -> BTreeMap<Payment, String> {
        let mut search = Search { open: sought, found: BTreeMap::new() };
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
            let is_sought = |to: &String| search.seeks_address(to);
            let listed = self.batches.find(id).map_or(&[][..], |(it, place)| &it.parts[place].1);
            let has_payee = listed.iter().any(|it| !search.answered_by(it).is_empty())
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
