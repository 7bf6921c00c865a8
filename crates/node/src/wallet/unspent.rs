//! Asks providers whether another party's coins exist, before the wallet signs for them.

use bitcoin::{OutPoint, TxOut};
use kestrel_protocol::Callee;
use kestrel_wallet::query::{Answer, Query};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Purse;
use crate::limits::{UNSPENT_DOUBT, UNSPENT_TIMEOUT};

impl Purse {
    /// One provider's yes is enough, so liars can't stop a trade that an honest one vouches for. A no
    /// counts only if it outnumbers those still to answer, since lies come quicker than the truth.
    /// No coin rests on the answer: it only saves time and fees.
    /// It also opens the connections on which the swap is about to be sent.
    pub(crate) async fn are_unspent(&self, outputs: Vec<(OutPoint, TxOut)>) -> bool {
        let mut answers = JoinSet::new();
        for (provider, _) in self.providers() {
            let (purse, query) = (self.clone(), Query::Unspent(outputs.clone()));
            answers.spawn(async move { purse.ask(Callee::Provider(provider), &query).await });
        }
        let (mut denials, mut deadline) = (0, Instant::now() + UNSPENT_TIMEOUT);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.join_next()).await {
            match answer {
                Ok(Some(Answer::Unspent(true))) => return true,
                Ok(Some(Answer::Unspent(false))) => denials += 1,
                _ => {}
            }
            if denials > answers.len() {
                deadline = deadline.min(Instant::now() + UNSPENT_DOUBT);
            }
        }
        denials <= answers.len()
    }
}
