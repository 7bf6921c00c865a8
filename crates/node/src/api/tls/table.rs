//! The TLS address's open connections, and which of them makes room for a new one.
//!
//! A phone is a stranger until it has loaded the page. A flood that closed the oldest stranger would never
//! leave it the time for that.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::time::Instant;

use crate::api::caller::{Caller, Shares};
use crate::limits::{
    TLS_CALLS_COUNTED, TLS_CONNECTIONS, TLS_CONNECTIONS_OF_TOKEN, TLS_PATIENCE,
    TLS_STRANGERS_AT_ONE_IP,
};

struct Connection<T> {
    from: IpAddr,
    since: Instant,
    /// Whether its latest request had a token.
    is_known: Arc<AtomicBool>,
    caller: Caller,
    task: T,
}

pub struct Table<T> {
    /// Oldest first, like `calls`.
    open: Vec<Connection<T>>,
    calls: VecDeque<IpAddr>,
    calls_from: HashMap<IpAddr, usize>,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Self { open: Vec::new(), calls: VecDeque::new(), calls_from: HashMap::new() }
    }

    pub fn retain(&mut self, is_open: impl Fn(&T) -> bool) {
        self.open.retain(|connection| is_open(&connection.task));
    }

    /// Takes out a stranger, or a connection of a token past its share, if one must go for this caller.
    pub fn make_room(&mut self, caller: IpAddr) -> Option<T> {
        self.count(caller);
        let strangers =
            self.open.iter().enumerate().filter(|(_, it)| !it.is_known.load(Ordering::Relaxed));
        let mut own = strangers.clone().filter(|(_, it)| it.from == caller);
        let (place, _) = if own.clone().count() >= TLS_STRANGERS_AT_ONE_IP {
            own.next()?
        } else if self.open.len() >= TLS_CONNECTIONS {
            let shares = Shares::of(self.open.iter().map(|it| &it.caller));
            if let Some(shares) = shares.filter(|it| it.largest > TLS_CONNECTIONS_OF_TOKEN) {
                return Some(self.open.remove(shares.first_of_largest).task);
            }
            // To hold every place, a crowd must either stay long or call often.
            let oldest = strangers.clone().next();
            let lingering = oldest.filter(|(_, it)| it.since.elapsed() >= TLS_PATIENCE);
            lingering.or(strangers.min_by_key(|(_, it)| Reverse(self.calls_from.get(&it.from))))?
        } else {
            return None;
        };
        Some(self.open.remove(place).task)
    }

    /// Starts a connection's task, unless tokens' holders have every place.
    pub fn admit(&mut self, from: IpAddr, start: impl FnOnce(Arc<AtomicBool>, Caller) -> T) {
        if self.open.len() < TLS_CONNECTIONS {
            let (since, is_known) = (Instant::now(), Arc::<AtomicBool>::default());
            let caller = Caller::default();
            let task = start(is_known.clone(), caller.clone());
            self.open.push(Connection { from, since, task, is_known, caller });
        }
    }

    fn count(&mut self, caller: IpAddr) {
        self.calls.push_back(caller);
        *self.calls_from.entry(caller).or_default() += 1;
        if self.calls.len() > TLS_CALLS_COUNTED
            && let Some(earliest) = self.calls.pop_front()
            && let Some(calls @ 2..) = self.calls_from.remove(&earliest)
        {
            self.calls_from.insert(earliest, calls - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PHONE: usize = 1_000_000;

    /// Gives the host whose connection was closed.
    fn call(table: &mut Table<usize>, host: usize, has_token: bool) -> Option<usize> {
        let from = IpAddr::from((host as u32).to_be_bytes());
        let closed = table.make_room(from);
        table.admit(from, |is_known, _| {
            is_known.store(has_token, Ordering::Relaxed);
            host
        });
        assert!(table.open.len() <= TLS_CONNECTIONS && table.calls_from.len() <= TLS_CALLS_COUNTED);
        closed
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_a_whole_home_network_closes_none_of_a_browsers_connections() {
        for hosts in [1, 40, 250] {
            let mut table = Table::new();
            for turn in 0..3 * TLS_CALLS_COUNTED {
                let is_phones = (TLS_CALLS_COUNTED..TLS_CALLS_COUNTED + 6).contains(&turn);
                let host = if is_phones { PHONE } else { turn % hosts };
                assert_ne!(call(&mut table, host, false), Some(PHONE), "{hosts} hosts");
            }
            assert!(table.open.len() <= hosts * TLS_STRANGERS_AT_ONE_IP + 6);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_that_holds_every_place_makes_room_for_a_phone() {
        let (mut table, token) = (Table::new(), crate::api::authority::Authority::scoped());
        for host in 0..TLS_CONNECTIONS {
            table.admit(IpAddr::from([10, 0, 0, 1]), |is_known, caller| {
                is_known.store(true, Ordering::Relaxed);
                caller.hold(Some(token.clone()));
                host
            });
        }
        assert_eq!([(); 3].map(|()| call(&mut table, PHONE, false)), [0, 1, 2].map(Some));
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_that_linger_go_first_and_a_tokens_holder_never_does() {
        let mut table = Table::new();
        (0..TLS_CONNECTIONS).for_each(|host| _ = call(&mut table, host, host == 0));
        tokio::time::sleep(TLS_PATIENCE).await;
        assert_eq!([(); 3].map(|()| call(&mut table, PHONE, false)), [1, 2, 3].map(Some));
        for host in 1..2 * TLS_CALLS_COUNTED {
            let closed = call(&mut table, host, true);
            assert!(closed != Some(0) && closed.is_some() == (host < TLS_CONNECTIONS));
        }
    }
}
