//! The market orders that are at work. They go on if their clients hang up, so the API's connections
//! do not bound them, and their traders may have lost sight of them.

use std::sync::{Arc, Mutex, Weak};

use axum::http::StatusCode;
use kestrel_market::api::Order;
use kestrel_wallet::{Asset, Side};

use super::lock;
use crate::api::ApiError;
use crate::limits::API_CONNECTIONS;

/// An order counts as at work for as long as this is held. It has the order in words, unless that is
/// a dry run.
pub(super) type Slot = Arc<Option<String>>;

#[derive(Default)]
pub(super) struct UnderWay(Mutex<Vec<Weak<Option<String>>>>);

impl UnderWay {
    /// There is room for as many orders as clients can wait for. The refusal comes before the order's
    /// `key` is looked up, so it must not say that nothing was signed.
    pub fn admit(&self, side: Side, order: &Order, key: Option<&str>) -> Result<Slot, ApiError> {
        let mut slots = lock(&self.0);
        slots.retain(|slot| slot.strong_count() > 0);
        if slots.len() >= API_CONNECTIONS {
            let (status, code, advice) = match key {
                Some(_) => (StatusCode::CONFLICT, "in_progress", "repeat this key later"),
                None => (StatusCode::SERVICE_UNAVAILABLE, "busy", "try again later"),
            };
            let message = format!("{API_CONNECTIONS} market orders are at work; {advice}");
            return Err(ApiError::new(status, code, message));
        }
        let verb = if side == Side::Buy { "buy" } else { "sell" };
        let words = || format!("{verb} {}", order.tokens.named(Asset::TOKEN));
        let slot = Arc::new((!order.dry_run).then(words));
        slots.push(Arc::downgrade(&slot));
        Ok(slot)
    }

    /// For a preview, which may be a trader's second try at the same order.
    pub fn warning(&self) -> Option<String> {
        let newest = lock(&self.0).iter().rev().find_map(|slot| (*slot.upgrade()?).clone())?;
        Some(format!(
            "An earlier order, to {newest}, was still under way at this preview. This one comes on \
             top of it."
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_past_the_limit_are_refused_until_one_ends() {
        let under_way = UnderWay::default();
        let admit = || under_way.admit(Side::Buy, &Order::default(), None);
        let mut slots: Vec<_> = (0..API_CONNECTIONS).map(|_| admit().unwrap()).collect();
        assert_eq!(admit().unwrap_err().body.code, "busy");
        let repeat = under_way.admit(Side::Buy, &Order::default(), Some("key"));
        assert_eq!(repeat.unwrap_err().body.code, "in_progress", "its key may have traded");
        slots.pop();
        assert!(admit().is_ok());
        slots.clear();
        assert_eq!(under_way.warning(), None);
    }
}
