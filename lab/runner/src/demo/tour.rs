//! What the demo shows. Every figure that it prints is one that a node or a miner gave.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kestrel_scenario::{Action, ChainEvent, Host, HostEvent};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::company::Company;
use crate::desk::Desk;
use crate::layout::on_loopback;
use crate::member::Cue;
use crate::traders::{LOT_PRICE_SATS, LOT_TOKENS};

/// Alice buys from Bob. Carol's node is the visitor's.
const ALICE: u32 = 0;
const BOB: u32 = 1;
const CAROL: u32 = 2;

/// How long one act may take, on however slow a machine.
const ACT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(200);
/// Blocks come by chance, so a swap that has waited this long for the next one is given it.
const LONGEST_GAP: Duration = Duration::from_secs(3);

pub fn say(text: &str) {
    let _ = writeln!(std::io::stdout(), "{text}");
}

pub async fn lead(company: &mut Company) -> Result<()> {
    let mut tour = Tour { company, next_step: 0 };
    tour.introduce().await?;
    let swap = act("1. A swap", tour.swap()).await?;
    act("2. Liars", tour.liars()).await?;
    act("3. A reorganisation", tour.reorganise(&swap)).await?;
    act("4. A crash", tour.crash(&swap)).await?;
    let providers = company.timeline.providers.len() as u32;
    act("5. A release", super::release::sign_the_next(&company.stage, providers)).await
}

async fn act<T>(title: &str, scene: impl Future<Output = Result<T>>) -> Result<T> {
    say(&format!("\n{title}"));
    timeout(ACT_TIMEOUT, scene)
        .await
        .with_context(|| format!("\"{title}\" did not come to an end"))?
}

struct Tour<'a> {
    company: &'a mut Company,
    next_step: usize,
}

impl Tour<'_> {
    async fn introduce(&mut self) -> Result<()> {
        self.perform(|action| matches!(action, Action::Chain(ChainEvent::StartMiners { .. })));
        while self.perform(|action| matches!(action, Action::Host(_, HostEvent::Lie(_)))) {}
        let stage = &self.company.stage;
        let kestrel = stage.binary.display();
        let [alice, carol] = [ALICE, CAROL].map(|node| stage.folder(Host::Node(node)));
        let (alice, carol) = (alice.display(), carol.display());
        let api = stage.layout.api_address(Host::Node(ALICE));
        let monitor = stage.layout.api_address(Host::Monitor(0));
        let alices_page = self.desk(ALICE)?.page_link().await?;
        let carols_page = Desk::at(stage, CAROL)?.page_link().await?;
        let faucet = on_loopback(stage.layout.full_node_address(0));
        let busiest = &stage.world.facts.watched[0];
        say(&format!(
            "All are synced. A block comes about every {} s, and three of the providers lie.

Open these in a browser. Each of the first two works once, and `kestrel page` prints another:
  Alice's page: {alices_page}
  Your page:    {carols_page}
  A monitor:    http://{monitor}/monitor
In another terminal, try:
  alias kestrel='{kestrel}'
  kestrel --data-dir '{alice}' status
  kestrel --data-dir '{alice}' providers
  kestrel --data-dir '{alice}' history
  curl 'http://{api}/v1/balances?address={busiest}'
This node is yours. The faucet pays KST and base coin to the addresses that its page or `receive` shows:
  export KESTREL_DATA_DIR='{carol}'
  kestrel wallet create
  kestrel receive
  kestrel lab faucet --rpc {faucet} TOKEN_ADDRESS COIN_ADDRESS
  kestrel balance",
            self.company.timeline.world.block_interval_s
        ));
        Ok(())
    }

    /// Returns the path of the swap in Alice's history.
    async fn swap(&mut self) -> Result<String> {
        let (alice, bob) = (self.desk(ALICE)?, self.desk(BOB)?);
        say(&format!(
            "   Alice has {}. Bob has {}.",
            holdings(&alice).await?,
            holdings(&bob).await?
        ));
        let price = bitcoin::Amount::from_sat(LOT_PRICE_SATS).to_btc();
        say(&format!("   Bob offers {} KST for {price} coin, and Alice takes it.", LOT_TOKENS));
        self.next_step += 1;
        let purchase = loop {
            match alice.swap().await? {
                Some(purchase) => break purchase,
                None => sleep(POLL).await,
            }
        };
        let path = format!("/history/{}", purchase["id"]);
        let (mut shown, mut since) = (String::new(), Instant::now());
        loop {
            let swap = alice.call_until(&path, None, |_| true).await?;
            if standing(&swap) != shown {
                (shown, since) = (standing(&swap), Instant::now());
                say(&format!("   The swap is {shown}."));
            }
            if swap["state"] == "final" {
                break;
            }
            if since.elapsed() > LONGEST_GAP {
                self.perform(is_mining);
                since = Instant::now();
            }
            sleep(POLL).await;
        }
        // The rest bury the swap a little deeper than the reorganisation to come.
        while self.perform(is_mining) {}
        self.all_at_tip().await?;
        say(&format!(
            "   Alice has {}. Bob has {}.",
            holdings(&alice).await?,
            holdings(&bob).await?
        ));
        Ok(path)
    }

    async fn liars(&mut self) -> Result<()> {
        loop {
            let reply = self.company.fleet.get(Host::Node(ALICE), "/v1/providers").await?;
            let providers = reply["providers"].as_array().context("the node lists no providers")?;
            if providers.iter().any(|provider| provider["standing"] == "blamed") {
                for provider in
                    providers.iter().filter(|provider| provider["standing"] != "current")
                {
                    let blamed = provider["blame"]["reason"].as_str();
                    let reason = blamed.unwrap_or(text(&provider["reason"]));
                    say(&format!("   Alice's node on {}: {reason}.", text(&provider["name"])));
                }
                say(&format!("   It goes by the others, and is {}.", text(&reply["state"])));
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    async fn reorganise(&mut self, swap: &str) -> Result<()> {
        let chain = self.company.chain.as_ref().context("there is no base chain")?;
        let old = chain.tip().await?;
        say(&format!("   A miner replaces the 6 blocks up to {} with 7 others.", old.height));
        self.perform(|action| matches!(action, Action::Chain(ChainEvent::Reorg { .. })));
        let began = Instant::now();
        let height = self.all_at_tip().await?;
        let nodes = self.company.timeline.nodes.len();
        say(&format!("   {:.1?} later all {nodes} nodes confirm block {height}.", began.elapsed()));
        self.show_swap_again(swap).await
    }

    async fn crash(&mut self, swap: &str) -> Result<()> {
        say("   Alice's node is killed, and the chain moves on without it.");
        self.perform(|action| matches!(action, Action::Host(_, HostEvent::Kill {})));
        self.company.fleet.cue_all(|| Cue::Nothing).await;
        self.perform(is_mining);
        sleep(Duration::from_secs(2)).await;
        self.perform(|action| matches!(action, Action::Host(_, HostEvent::Start {})));
        let began = Instant::now();
        self.company.fleet.synced(Host::Node(ALICE), None).await?;
        let status = self.company.fleet.get(Host::Node(ALICE), "/v1/status").await?;
        say(&format!(
            "   Started again, it resumes from its disk and confirms block {} after {:.1?}.",
            status["block"]["height"],
            began.elapsed()
        ));
        self.show_swap_again(swap).await?;
        let link = self.desk(ALICE)?.page_link().await?;
        say(&format!("   A restart ends the page's old link. Alice's page is now at {link}"));
        Ok(())
    }

    async fn show_swap_again(&self, path: &str) -> Result<()> {
        let swap = self.desk(ALICE)?.call_until(path, None, |_| true).await?;
        ensure!(swap["state"] == "final", "Alice's final swap is now {}", standing(&swap));
        say(&format!("   Alice's swap is still {}.", standing(&swap)));
        Ok(())
    }

    /// Performs the next step if it is of the kind wanted.
    fn perform(&mut self, wanted: impl Fn(&Action) -> bool) -> bool {
        let step = self.next_step;
        let due = self.company.timeline.steps.get(step).is_some_and(|step| wanted(&step.action));
        if due {
            self.company.perform([step]);
            self.next_step += 1;
        }
        due
    }

    /// Returns the tip's height once every node confirms it. Miners move it meanwhile.
    async fn all_at_tip(&self) -> Result<u32> {
        let chain = self.company.chain.as_ref().context("there is no base chain")?;
        chain.witnessed().await?;
        loop {
            let tip = chain.tip().await?;
            let hash = crate::product::hash(tip.hash);
            let mut nodes =
                self.company.fleet.members.values().filter(|m| matches!(m.host, Host::Node(_)));
            if nodes.all(|node| node.confirms(hash)) {
                return Ok(tip.height);
            }
            sleep(POLL / 4).await;
        }
    }

    fn desk(&self, node: u32) -> Result<std::sync::Arc<Desk>> {
        self.company.traders.desk(node).context("the trader has no wallet")
    }
}

fn is_mining(action: &Action) -> bool {
    matches!(action, Action::Chain(ChainEvent::Mine { .. }))
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn standing(swap: &Value) -> String {
    match swap["depth"].as_u64() {
        Some(depth) => format!("{}, at depth {depth}", text(&swap["state"])),
        None => text(&swap["state"]).into(),
    }
}

async fn holdings(desk: &Desk) -> Result<String> {
    let balance = desk.call_until("/balance", None, |_| true).await?;
    let tokens = text(&balance["tokens"]["total"]);
    let coin = bitcoin::Amount::from_sat(text(&balance["coin"]["total"]).parse()?).to_btc();
    Ok(format!("{tokens} KST and {coin} coin at block {}", balance["block"]["height"]))
}
