//! The live swaps that have stalled, and why an item that should have ended has not.

use bitcoin::{OutPoint, TxOut, Txid};

use crate::api::State;
use crate::base::Error;
use crate::history::{Doubt, Stalled};
use crate::intents::{Activity, Role};
use crate::wallet::{Report, Wallet};

impl Wallet {
    /// The live swaps that have stalled, oldest first. One that the wallet has since shut out with
    /// a transaction that is likely to be mined is not among them.
    pub fn stalled_swaps(&self) -> Vec<(u64, Stalled)> {
        let stalled = |id: u64| Some((id, self.reader().stall_of(id)?));
        self.activities.unsettled.iter().copied().filter_map(stalled).collect()
    }

    /// The coin that has the tag of a swap's key. Another copy with that key spends the same coin, and
    /// a cancellation would race that copy's swap.
    pub fn tagged_coin(&self, id: u64) -> Option<(OutPoint, TxOut)> {
        let (_, swap) = self.activities.get(id).ok()?.versions(&self.graph, Role::Deal).last()?;
        let coin = self.facts().tagged_input(&swap.tx)?;
        Some((coin, self.graph.output(&coin)?.clone()))
    }
}

impl Report<'_> {
    /// Why the wallet leaves a stalled swap open, if it does.
    pub fn pause_of_fill(&self, id: u64) -> Option<&'static str> {
        let activity = self.activities.get(id).ok()?;
        if activity.quote.is_none() {
            return (activity.abandoned && self.stall_of(id) == Some(Stalled::Unsigned)).then_some(
        "the wallet has no coin to cancel it, so its maker can complete it until you get some, \
         or sell these tokens again",
    );
        }
        let (swap, _) = self.read(activity).version(Role::Deal)?;
        if let Some(why) = self.waits_its_turn(swap) {
            return Some(why);
        }
        self.stall_of(id)?;
        self.canceller().is_too_dear_to_cancel(id).then_some(
            "the quote's fee budget can't pay to cancel it, so its taker can complete it until you \
             cancel it or spend its coins",
        )
    }

    /// What keeps an item from ending, if its owner has ended it or has been told that it had.
    pub fn pause_of_cancellation(&self, activity: &Activity) -> Option<&'static str> {
        let threats = activity.threats(self.graph);
        let view = self.view();
        let is_missing = |txid: &Txid| view.doubt(*txid) == Some(Doubt::Missing);
        let is_running = |txid: &Txid| !self.verdicts.is_refused(*txid) && !is_missing(txid);
        let is_raced = || {
            threats.iter().all(|threat| {
                view.get(threat.txid).is_some_and(|open| open.replacements.iter().any(is_running))
            })
        };
        let versions = || threats.iter().map(|it| &self.graph.txs[&it.txid]);
        let is_receipt = activity.kind.is_none() && !versions().any(|it| self.is_own(it));
        let is_dropped =
            activity.offers.is_empty() && versions().all(|it| it.made.is_none() && it.was_mined);
        let is_unopposed = || !activity.is_cancel_asked(self.graph) && !is_raced();
        Some(match self.custody.signer().map(drop) {
            Err(Error::Locked) if threats.is_empty() && self.lacks_spare(activity) => {
                "a reorganisation could undo its cancellation, which another copy of this wallet \
                 made; unlock the wallet once, so that this copy can then cancel it anew"
            }
            _ if threats.is_empty() || is_receipt => return None,
            Ok(()) if self.read(activity).has_lost_cancellation() => {
                "its cancellation was lost, and is made again as soon as the wallet can sign and pay for one"
            }
            Err(Error::WatchOnly) if self.read(activity).has_lost_cancellation() => {
                "its cancellation was lost, and a watch-only wallet can't sign another; cancel it again"
            }
            Err(_) if self.read(activity).has_lost_cancellation() => {
                "its cancellation was lost, and is made again once the wallet is unlocked"
            }
            _ if activity.has_ended && is_unopposed() => {
                "it had ended, but a reorganisation has made it possible again; the wallet does not \
                 send or list it, and only a cancellation keeps others from completing it"
            }
            _ if activity.has_ended && activity.state != Some(State::Cancelling) => {
                "it had ended, but a reorganisation has made it possible again; the wallet does not \
                 send or list it, and a later item that spends its coins ends it once that is mined"
            }
            _ if is_dropped && is_unopposed() => {
                "another copy of this wallet signed it, and a reorganisation has removed it; this \
                 copy does not send it, and only a cancellation keeps others from completing it"
            }
            _ if threats
                .iter()
                .filter_map(|it| view.get(it.txid))
                .any(|it| it.rests_on_missing) =>
            {
                "it rests on a deposit that a reorganisation removed, and that providers lack; if it \
                 holds other coins, a cancellation frees them"
            }
            _ => return None,
        })
    }
}
