//! The tables of a scenario file that do not appear in the timeline as they are.

use std::{collections::BTreeMap, ops::Range};

use serde::Deserialize;
use toml::Spanned;

use crate::{ChainEvent, HostEvent, Limits, Line, Run, Start, World, homes};

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    pub run: Option<Spanned<Run>>,
    pub world: Option<Spanned<World>>,
    pub providers: Option<Spanned<Providers>>,
    #[serde(default)]
    pub fleet: Vec<Spanned<Group>>,
    pub homes: Option<Spanned<homes::Table>>,
    pub limits: Option<Spanned<Limits>>,
    #[serde(default)]
    pub events: BTreeMap<String, Spanned<Limits>>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Providers {
    pub count: u32,
    pub line: Line,
    /// The standard world's monitors. The home world has its own key.
    pub monitors: u32,
}

impl Default for Providers {
    fn default() -> Self {
        Providers { count: 14, line: Line::PROVIDER, monitors: 0 }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Group {
    pub name: String,
    /// Its share of the fleet. One group leaves this out and takes the rest.
    pub share: Option<f64>,
    /// The share of the group that accepts connections.
    pub reachable: Option<f64>,
    pub line: Option<Line>,
    pub start: Start,
}

impl Default for Group {
    fn default() -> Self {
        Group {
            name: "laptops".to_owned(),
            share: None,
            reachable: None,
            line: None,
            start: Start::Following,
        }
    }
}

/// One `[[step]]` of the file.
#[derive(Debug)]
pub(crate) struct Planned {
    pub span: Range<usize>,
    pub schedule: Schedule,
    pub what: What,
}

#[derive(Debug)]
pub(crate) enum What {
    Chain(ChainEvent),
    Host(HostEvent),
}

/// The keys that all steps share: when, how often and to whom.
#[derive(Debug, Deserialize)]
pub(crate) struct Schedule {
    pub at_s: f64,
    pub event: Option<String>,
    /// Each node also makes a purchase at its moment, which is timed under this name.
    pub with_purchase: Option<String>,
    pub repeat: Option<u32>,
    pub every_s: Option<f64>,
    pub for_s: Option<f64>,
    pub over_s: Option<f64>,
    pub rate_per_s: Option<f64>,
    pub nodes: Option<Pick>,
    pub providers: Option<Pick>,
    pub monitors: Option<Pick>,
    pub reachable: Option<bool>,
    pub share: Option<f64>,
    pub count: Option<u32>,
}

impl Schedule {
    pub const KEYS: [&str; 14] = [
        "at_s",
        "event",
        "with_purchase",
        "repeat",
        "every_s",
        "for_s",
        "over_s",
        "rate_per_s",
        "nodes",
        "providers",
        "monitors",
        "reachable",
        "share",
        "count",
    ];
}

#[derive(Debug, Deserialize)]
#[serde(untagged, expecting = "expected \"all\", a group's name or a list of indices")]
pub(crate) enum Pick {
    Named(String),
    Indices(Vec<u32>),
}
