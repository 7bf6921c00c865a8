//! What an order does to the wallet's other orders and coins, which its own figures do not show.

use std::collections::BTreeSet;

use bitcoin::Transaction;

use crate::api::{Label, PaymentLink, State};
use crate::base::{Result, spends};
use crate::intents::{Action, Item};
use crate::plans::Series;
use crate::wallet::{Wallet, shortened};

impl Wallet {
    /// `own` is the number under which the order itself waits for a signer.
    pub(super) fn cautions(
        &self,
        action: &Action,
        series: &Series,
        own: Option<u64>,
    ) -> Vec<String> {
        let (tx, is_replacement) =
            (series.first().transaction(), matches!(series.first().plan.item, Item::Old(_)));
        let all = [
            (is_replacement && self.holds_up_all_coin(tx)).then(|| {
                "Until a version of this is mined, you will have no base coin to spend, not even for fees.".into()
            }),
            self.unsigned_rival(tx, own).map(|number| format!(
                "This spends a coin that unsigned order {number} spends too, so only one of them can be placed. \
                 Place or discard that one first."
            )),
            self.order_with_other_lots(action).map(|order| format!(
                "This ends only one lot of limit order {order}, and its other lots stay on sale. Cancel item \
                 {order} to end them all."
            )),
        ];
        all.into_iter().flatten().chain(self.cautions_for_list(action, own)).collect()
    }

    /// Either version may be mined, so the change of a replacement waits.
    fn holds_up_all_coin(&self, replacement: &Transaction) -> bool {
        let inputs = BTreeSet::from_iter(spends(replacement));
        let (replaced, coins) =
            (self.graph.evicted_by(spends(replacement)), self.purse().funds().coin);
        let mut coins = coins.iter().map(|coin| coin.outpoint).peekable();
        coins.peek().is_some()
            && coins.all(|it| inputs.contains(&it) || replaced.contains(&it.txid))
    }

    fn unsigned_rival(&self, tx: &Transaction, own: Option<u64>) -> Option<u64> {
        let inputs = BTreeSet::from_iter(spends(tx));
        let mut others = self.waiting.iter().filter(|(number, _)| Some(*number) != own);
        let rival = others.find(|(_, other)| {
            spends(other.transaction()).any(|it| inputs.contains(&it))
                && !self.is_carried_out(other)
        });
        rival.map(|(number, _)| number)
    }

    fn order_with_other_lots(&self, action: &Action) -> Option<u64> {
        let &Action::Cancel(id) = action else { return None };
        let order = self.limit_orders.order_of(id)?;
        let listings = self.listings();
        let mut others = listings.parts(order).filter(|(part, _)| *part != id);
        others
            .any(|(_, it)| it.state == Some(State::Signed) && !it.offers.is_empty())
            .then_some(order)
    }

    /// Keeps what a link says as the label of its payment, unless that has one. It gives the label.
    pub fn label_from_link(&mut self, id: u64, link: &PaymentLink) -> Result<Option<String>> {
        let said = Vec::from_iter([&link.label, &link.message].into_iter().flatten().cloned());
        match self.activity(id)?.label {
            None if !said.is_empty() => {
                let label = shortened(&format!("The link said: {}", said.join(", ")));
                Ok(Some(self.set_label(Label { address: None, item: Some(id), label })?.label))
            }
            label => Ok(label),
        }
    }
}
