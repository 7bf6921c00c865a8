//! This machine's providers and lite nodes, as a group.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use kestrel_scenario::{Hash, Host, HostEvent, Router, Timeline};
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::http::Connection;
use crate::member::{Cue, Member};
use crate::readiness::Ready;
use crate::role::{Role, listeners};
use crate::stage::Stage;
use crate::usage;

/// Processes that are being started at once, for each core.
const STARTS_PER_CORE: usize = 2;
const PROVIDER_POLL: Duration = Duration::from_millis(100);

pub struct Fleet {
    stage: Arc<Stage>,
    pub members: BTreeMap<Host, Member>,
    /// Every host of every machine that can be called, if need be through a punched hole.
    listeners: Vec<(Host, SocketAddr)>,
    /// Hosts of every machine that are not on side 0.
    sides: HashMap<Host, u8>,
}

impl Fleet {
    pub fn new(stage: &Arc<Stage>, timeline: &Timeline, roles: Vec<Role>) -> Self {
        Self {
            stage: stage.clone(),
            members: roles.into_iter().map(|role| (role.host, Member::new(stage, role))).collect(),
            listeners: listeners(stage, timeline, Router::lets_callers_in).collect(),
            sides: HashMap::new(),
        }
    }

    /// Starts hosts in the order given, a few at a time, and returns when all listen.
    pub async fn start(&self, hosts: impl IntoIterator<Item = Host>) {
        let at_once = usage::cores() * STARTS_PER_CORE;
        let mut starting = JoinSet::new();
        for host in hosts {
            if starting.len() >= at_once {
                starting.join_next().await;
            }
            starting.spawn(
                self.members[&host].cue(Cue::Act { event: HostEvent::Start {}, step: None }),
            );
        }
        starting.join_all().await;
    }

    /// Returns when a running host has been seen ready, at `block` if one is given.
    pub async fn synced(&self, host: Host, block: Option<Hash>) -> Result<()> {
        let wanted = |shown| block.is_none_or(|block| Some(block) == shown);
        if let Host::Node(_) = host {
            let is_ready = |ready: &Ready| ready.as_ref().is_some_and(|it| wanted(Some(it.block)));
            let mut ready = self.members[&host].ready.clone();
            return ready.wait_for(is_ready).await.map(drop).context("the run has ended");
        }
        loop {
            let status = self.get(host, "/v1/status").await?;
            let shown = status["block"]["hash"].as_str().and_then(|hash| hash.parse().ok());
            if status["state"] == "synced" && wanted(shown) {
                return Ok(());
            }
            sleep(PROVIDER_POLL).await;
        }
    }

    /// One call to a host's public API.
    pub async fn get(&self, host: Host, path: &str) -> Result<Value> {
        let mut connection = Connection::new(self.stage.layout.api_address(host), None);
        let response = connection.call("GET", path, "").await;
        Ok(serde_json::from_slice(
            &response.with_context(|| format!("{host} gave no answer"))?.body,
        )?)
    }

    /// Moves a host of any machine to a side. It takes effect with [`Fleet::enforce_sides`].
    pub fn set_side(&mut self, host: Host, side: u8) {
        match side {
            0 => self.sides.remove(&host),
            _ => self.sides.insert(host, side),
        };
    }

    pub fn enforce_sides(&self) {
        let side = |host| self.sides.get(host).copied().unwrap_or(0);
        let mut lists = HashMap::new();
        for (host, member) in &self.members {
            let list = lists.entry(side(host)).or_insert_with(|| {
                let far = self.listeners.iter().filter(|(other, _)| side(other) != side(host));
                far.map(|&(_, address)| address).collect::<Vec<_>>()
            });
            member.cue(Cue::Unreachable(list.clone()));
        }
    }

    /// Gives every host a cue, and returns when all have carried it out.
    pub async fn cue_all(&self, cue: fn() -> Cue) {
        let results: Vec<_> = self.members.values().map(|member| member.cue(cue())).collect();
        for result in results {
            let _ = result.await;
        }
    }
}
