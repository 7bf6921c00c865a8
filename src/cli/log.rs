//! Logs of the long-running commands. They go to stderr.

use std::io::IsTerminal;

use anyhow::Context as _;
use serde::{Deserialize, Serialize};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, Default, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

pub fn level(name: Option<&str>) -> anyhow::Result<LevelFilter> {
    let name = name.map(str::trim).filter(|name| !name.is_empty()).unwrap_or("info");
    name.parse()
        .ok()
        .with_context(|| format!("{name:?} is not a log level: use error, warn, info or debug"))
}

pub fn start(level: LevelFilter, format: LogFormat) {
    let colour = std::io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none();
    // A closed or full stderr must not take the node down with it.
    let log = tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .with_max_level(level);
    // The QUIC library warns of each bad packet, so a stranger could fill the log.
    let targets = Targets::new().with_default(level).with_target("quinn_proto", LevelFilter::OFF);
    match format {
        LogFormat::Text => log.with_ansi(colour).with_target(false).finish().with(targets).init(),
        LogFormat::Json => log.json().flatten_event(true).finish().with(targets).init(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_level_is_the_default() {
        assert_eq!(level(Some("")).unwrap(), LevelFilter::INFO);
    }
}
