//! Looks names up with the system's resolver, and remembers each one's last answer.
//!
//! Every dial asks again, since a provider may have moved. The last answer serves when the new one is
//! slow or does not come, so a look-up that outlasts its own dial is of use to the next.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::limits::{LOOK_UP_HEAD_START, LOOK_UP_TIMEOUT, REMEMBERED_NAMES};

type LookUp = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

pub struct Resolver {
    look_up: Arc<LookUp>,
    /// The last addresses of each name, which are none until it has resolved. Least recently used first.
    names: RefCell<VecDeque<(String, watch::Sender<Vec<IpAddr>>)>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|host| Ok((host, 0).to_socket_addrs()?.map(|at| at.ip()).collect())))
    }
}

impl Resolver {
    pub fn new(look_up: Arc<LookUp>) -> Self {
        Self { look_up, names: RefCell::default() }
    }

    /// A name that it can't resolve is `NotFound`, whatever the cause.
    pub async fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        self.resolve_within(host, LOOK_UP_HEAD_START).await
    }

    /// The same, with this much time for a new answer to replace the last one.
    pub async fn resolve_within(
        &self,
        host: &str,
        head_start: Duration,
    ) -> io::Result<Vec<IpAddr>> {
        let is_new = self.names.borrow().iter().all(|(name, _)| name != host);
        let answers = self.answers_for(host);
        let mut last = answers.subscribe();
        let (look_up, name) = (self.look_up.clone(), host.to_owned());
        let (ended, outcome) = tokio::sync::oneshot::channel();
        // The system's resolver blocks, and on the runtime's own pool it would hold up the checking of blocks.
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let _ = ended.send(look_up(&name).map(|found| drop(answers.send_replace(found))));
        })?;
        let wait = if last.borrow().is_empty() { LOOK_UP_TIMEOUT } else { head_start };
        let failure = tokio::select! {
            () = std::future::ready(()), if wait.is_zero() => None,
            _ = last.changed() => None,
            outcome = timeout_at(Instant::now() + wait, outcome) => match outcome {
                Ok(Ok(outcome)) => outcome.err().map(|error| error.to_string()),
                _ => None,
            },
        };
        let addresses = last.borrow().clone();
        if addresses.is_empty() {
            let cause = failure.unwrap_or_else(|| "the name server has not answered yet".into());
            if is_new {
                tracing::info!("cannot look up {host}: {cause}");
            }
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("{host}: {cause}")));
        }
        Ok(addresses)
    }

    fn answers_for(&self, host: &str) -> watch::Sender<Vec<IpAddr>> {
        let mut names = self.names.borrow_mut();
        let place = names.iter().position(|(name, _)| name == host);
        let (name, answers) = place
            .and_then(|place| names.remove(place))
            .unwrap_or_else(|| (host.to_owned(), watch::Sender::default()));
        if names.len() == REMEMBERED_NAMES {
            names.pop_front();
        }
        names.push_back((name, answers.clone()));
        answers
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Mutex, mpsc};

    use kestrel_protocol::CloseReason;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_answer_serves_later_dials_until_a_newer_one_comes() {
        let (reply, replies) = mpsc::channel::<io::Result<Vec<IpAddr>>>();
        let replies = Mutex::new(replies);
        let resolver = Resolver::new(Arc::new(move |_| {
            replies.lock().unwrap().recv().map_err(io::Error::other)?
        }));
        let late = resolver.resolve("p.example").await.unwrap_err();
        assert_eq!(crate::net::close::of_dial(&late), CloseReason::Local);

        for host in [1, 2] {
            let mut answers = resolver.answers_for("p.example").subscribe();
            let addresses = vec![IpAddr::from([192, 0, 2, host])];
            reply.send(Ok(addresses.clone())).unwrap();
            answers.changed().await.unwrap();
            assert_eq!(resolver.resolve("p.example").await.unwrap(), addresses);
            reply.send(Err(io::Error::other("no such name"))).unwrap();
            assert_eq!(resolver.resolve("p.example").await.unwrap(), addresses);
        }
        let unknown = resolver.resolve("other.example").await.unwrap_err();
        assert_eq!(crate::net::close::of_sounding(&unknown), CloseReason::TimedOut);
    }
}
