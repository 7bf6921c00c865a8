//! Prints where the view and the older rules differ. The older rules still decide.

use crate::Wallet;
use crate::activity::Role;
use crate::view::Standing;

impl Wallet {
    pub(crate) fn compare_views(&self) {
        let (view, old) = (self.view(), self.unmined(usize::MAX));
        let mut kinds = std::collections::BTreeSet::new();
        for (txid, new) in view.iter() {
            let was = old.iter().find(|old| old.txid == txid);
            let footing = was.map_or("Losing".into(), |old| format!("{:?}", old.footing));
            let now = match new.standing {
                Standing::Leading(footing) => format!("{footing:?}"),
                _ => "Losing".into(),
            };
            let pairs = [
                ("withdrawn", self.is_withdrawn(txid) == new.is_withdrawn),
                ("doubts", self.doubts([txid]) == view.doubts([txid])),
                ("holds", was.is_some_and(|old| old.holds_inputs) == new.holds_inputs),
                (&format!("{footing}>{now}"), footing == now),
            ];
            let order = self.graph.txs[&txid].order;
            kinds.extend(
                pairs.iter().filter(|pair| !pair.1).map(|pair| format!("{}@{order}", pair.0)),
            );
        }
        for &id in &self.activities.unsettled {
            let item = self.activities.get(id).expect("an item");
            let (was, now) = (self.assess(item), self.assess_anew(item));
            if was != now {
                kinds.insert(format!("{}>{}@item{id}", was.0, now.0));
            }
            if self.has_lost_cancellation(item) != self.read(item).has_lost_cancellation() {
                kinds.insert(format!("lost was {}@item{id}", self.has_lost_cancellation(item)));
            }
            let split = self.read(item).version(Role::Split).map(|new| new.0);
            if self.version(item, Role::Split).map(|old| old.0) != split {
                kinds.insert(format!("opening@item{id}"));
            }
        }
        let rows = view.iter().filter(|_| !kinds.is_empty()).map(|(txid, new)| {
            let known = &self.graph.txs[&txid];
            let order = |txid| self.graph.txs.get(&txid).map_or(999, |known| known.order);
            let inputs = Vec::from_iter(known.spends().map(|from| (order(from.txid), from.vout)));
            format!(
                "|#{} stamp {} {:?} own {} signed {} {inputs:?} refused {:?} accepted {} {:?} {:.18}",
                known.order, known.stamp, self.purpose(known), known.made.is_some(), known.is_complete(),
                self.verdicts.cause(txid), self.verdicts.is_accepted(txid), new.doubt, format!("{:?}", new.standing)
            )
        });
        eprintln!("{}", format!("PASS {kinds:?}") + &String::from_iter(rows));
    }
}
