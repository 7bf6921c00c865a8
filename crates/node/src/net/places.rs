//! Bounds the callers that a node has at once, so that no single host can take every place.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::IpAddr;
use std::rc::Rc;

use kestrel_protocol::subscriber;
use tokio::sync::Notify;

use crate::limits::HOSTS_TO_FILL;

pub struct Places {
    most: usize,
    /// By host. Private addresses share the key `None`, and have no cap of their own: a test network is one host.
    taken: RefCell<(usize, HashMap<Option<IpAddr>, usize>)>,
    freed: Notify,
}

/// Given back when dropped.
pub struct Place {
    places: Rc<Places>,
    host: Option<IpAddr>,
}

impl Places {
    pub fn new(most: usize) -> Rc<Self> {
        Rc::new(Self { most, taken: RefCell::default(), freed: Notify::new() })
    }

    /// Meanwhile callers wait in the kernel's queue, where they cost nothing.
    pub async fn vacancy(&self) {
        while self.taken.borrow().0 >= self.most {
            self.freed.notified().await;
        }
    }

    /// `None` if this host has its share.
    pub fn take(self: &Rc<Self>, ip: IpAddr) -> Option<Place> {
        let host = subscriber(ip);
        let (total, by_host) = &mut *self.taken.borrow_mut();
        let held = by_host.entry(host).or_default();
        if host.is_some() && *held >= self.most.div_ceil(HOSTS_TO_FILL) {
            return None;
        }
        *held += 1;
        *total += 1;
        Some(Place { places: self.clone(), host })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (total, by_host) = &mut *self.places.taken.borrow_mut();
        *total -= 1;
        if let Some(held) = by_host.remove(&self.host).filter(|held| *held > 1) {
            by_host.insert(self.host, held - 1);
        }
        self.places.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_public_host_gets_only_its_share_and_a_full_house_waits() {
        let places = Places::new(2 * HOSTS_TO_FILL);
        let take = |ip: &str| places.take(ip.parse().unwrap());
        let mut held = vec![take("2001:db8::1").unwrap(), take("2001:db8::2").unwrap()];
        assert!(take("2001:db8::3").is_none());
        assert!(take("2001:db8:0:1::3").is_some());
        held.pop();
        assert!(take("2001:db8::3").is_some());

        held.resize_with(2 * HOSTS_TO_FILL, || take("127.0.0.1").unwrap());
        assert!(tokio::time::timeout(Duration::from_secs(1), places.vacancy()).await.is_err());
        tokio::join!(places.vacancy(), async { held.clear() });
        assert_eq!(*places.taken.borrow(), (0, HashMap::new()));
    }
}
