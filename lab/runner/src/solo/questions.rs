//! `kestrel lab bench questions`: how many datagrams a real provider answers, as more and more of them come.
//!
//! It starts its own provider on loopback, and asks nothing else. Only Linux has the addresses for that.

use std::future::poll_fn;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::num::NonZeroU32;
use std::path::Path;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kestrel_network::Endpoint;
use kestrel_node::{Batch, Datagrams, Udp};
use kestrel_protocol::{Answer, Cookie, Datagram, Question, QuestionHash, Rules, Signed};
use serde::Serialize;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::sleep;

use super::pair::{Pair, ProviderSetup};
use crate::usage::{cpu_seconds, thread_cpu_seconds};

const LIVE_OUTPUTS: u32 = 20_000;
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// The provider's queues fill in this time, and only what follows is counted.
const WARM_UP: Duration = Duration::from_secs(2);
const QUESTIONS_PER_TURN: u64 = 64;
/// To check every answer would take more processor time than to sign it.
const CHECKED_ONE_IN: u64 = 50;

/// One stage. The counts are for a second.
#[derive(Default, Serialize)]
pub struct Stage {
    pub asked: f64,
    pub answered: f64,
    pub cookies: f64,
    /// The mean length of an answer.
    pub answer_bytes: f64,
    pub provider_cores: f64,
    pub network_thread_cores: f64,
}

/// Each rate is the new questions a second, for one stage of this length. Askers never wait for each other.
pub fn run(
    binary: &Path,
    provider: &ProviderSetup,
    rates: &[NonZeroU32],
    length: Duration,
) -> Result<Vec<Stage>> {
    ensure!(cfg!(target_os = "linux"), "this benchmark needs Linux's loopback addresses");
    super::until_interrupted(async {
        let pair = Pair::start(binary, 1, LIVE_OUTPUTS, provider).await?;
        let (network, began) = (&pair.network, Instant::now());
        let listed = &network.roster.providers[0];
        let Endpoint::Ip(address) = listed.addresses[0] else {
            bail!("the provider has no IP address")
        };
        let has_replayed =
            |it: kestrel_protocol::Welcome| it.fresh.is_some_and(|it| it.claim.annex.is_some());
        while !kestrel_node::visit(network, listed).await.is_ok_and(has_replayed) {
            ensure!(began.elapsed() < START_TIMEOUT, "the provider did not start");
            sleep(Duration::from_millis(500)).await;
        }
        let id = pair.provider_id().context("the provider has ended")?;
        let mut stages = Vec::new();
        for &rate in rates {
            let rules = network.rules(&network.roster);
            let stage = spawn_blocking(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(async {
                    let udp = Udp::new(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?)?;
                    Askers { udp, provider: address, rules, rate, asked: 0 }
                        .measure(id, length)
                        .await
                })
            });
            stages.push(stage.await??);
        }
        Ok(stages)
    })
}

struct Askers {
    udp: Udp,
    provider: SocketAddr,
    rules: Rules,
    rate: NonZeroU32,
    asked: u64,
}

impl Askers {
    async fn measure(mut self, provider_id: u32, length: Duration) -> Result<Stage> {
        let cpu = || {
            cpu_seconds(provider_id)
                .zip(thread_cpu_seconds(provider_id, "network"))
                .context("the provider has ended")
        };
        self.ask_for(WARM_UP).await?;
        let before = cpu()?;
        let (total, after, seconds) = (self.ask_for(length).await?, cpu()?, length.as_secs_f64());
        Ok(Stage {
            asked: total.asked / seconds,
            answered: total.answered / seconds,
            cookies: total.cookies / seconds,
            answer_bytes: total.answer_bytes / total.answered,
            provider_cores: (after.0 - before.0) / seconds,
            network_thread_cores: (after.1 - before.1) / seconds,
        })
    }

    /// Returns totals. As a node does, an asker that gets a cookie asks again at once.
    async fn ask_for(&mut self, length: Duration) -> Result<Stage> {
        let (began, first, mut total) = (Instant::now(), self.asked, Stage::default());
        while began.elapsed() < length {
            let due = first + (began.elapsed().as_secs_f64() * f64::from(self.rate.get())) as u64;
            for _ in 0..(due - self.asked).min(QUESTIONS_PER_TURN) {
                self.asked += 1;
                self.ask(self.asked, None).await?;
                total.asked += 1.0;
            }
            while let Some((reply, bytes)) = self.receive().await {
                match reply {
                    Some(Datagram::Answer(answer)) => {
                        self.check(*answer)?;
                        (total.answered, total.answer_bytes) =
                            (total.answered + 1.0, total.answer_bytes + bytes as f64);
                    }
                    Some(Datagram::Cookie { tag, cookie }) => {
                        self.ask(u64::from_le_bytes(tag), Some(cookie)).await?;
                        total.cookies += 1.0;
                    }
                    _ => bail!("a reply is malformed"),
                }
            }
            match due == self.asked {
                true => sleep(Duration::from_millis(1)).await,
                false => yield_now().await,
            }
        }
        Ok(total)
    }

    /// The asker's number is the tag. Its top bit marks a question with a cookie.
    fn question(&self, number: u64, cookie: Option<Cookie>) -> Vec<u8> {
        let nonce = u128::from(number | u64::from(cookie.is_some()) << 63).to_le_bytes();
        Question { network: self.rules.network, nonce, cookie, waits: true, known: [None; 2] }
            .encode()
    }

    async fn ask(&mut self, number: u64, cookie: Option<Cookie>) -> Result<()> {
        let ([low, middle, high, ..], bytes) =
            (number.to_le_bytes(), self.question(number, cookie));
        let local = Some(IpAddr::from([127, low, middle, 1 + high % 250]));
        let batch = Batch { remote: self.provider, local, bytes: &bytes, stride: bytes.len() };
        Ok(poll_fn(|cx| self.udp.poll_send(cx, batch)).await?)
    }

    /// The next reply that has come, and its length.
    async fn receive(&mut self) -> Option<(Option<Datagram>, usize)> {
        let next = poll_fn(|cx| match self.udp.poll_receive(cx) {
            Poll::Ready(Ok(batch)) => {
                Poll::Ready(Some((Datagram::decode(batch.bytes), batch.bytes.len())))
            }
            Poll::Ready(Err(_)) | Poll::Pending => Poll::Ready(None),
        });
        tokio::task::coop::unconstrained(next).await
    }

    fn check(&self, answer: Answer) -> Result<()> {
        let number = u64::from_le_bytes(answer.tag);
        if number <= self.asked && number.is_multiple_of(CHECKED_ONE_IN) {
            let nonce = answer.nonce(QuestionHash::of(&self.question(number, None)));
            let Signed::Statement(mut statement) = answer.signed else {
                bail!("an answer has no statement")
            };
            statement.claim.nonce = Some(nonce);
            ensure!(statement.is_signed(&self.rules), "an answer has a bad signature");
        }
        Ok(())
    }
}
