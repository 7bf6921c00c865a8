//! The `kestrel` binary. Each command has a file of its own, and `cli` holds what they share.

mod cli;
mod completions;
#[cfg(feature = "lab")]
mod demo;
mod inspect;
#[cfg(feature = "lab")]
mod lab;
mod launch;
mod node;
mod provider;
mod providers;
mod roster;
mod status;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use cli::Context;

/// A peer-to-peer token ledger for lite nodes that trust no server.
#[derive(Parser)]
#[command(name = "kestrel", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

#[derive(Subcommand)]
enum Command {
    /// Run a lite node
    Node(Box<cli::Settings>),
    /// Show whether the node is synced, and at which block
    Status(status::Args),
    /// Show each provider's tip and standing
    Providers,
    /// Set up, check and run a provider
    #[command(subcommand)]
    Provider(Box<provider::Command>),
    /// Change the list of providers, as the maintainer
    #[command(subcommand)]
    Roster(roster::Command),
    /// Issue a new token
    #[command(subcommand)]
    Token(Box<launch::token::Command>),
    /// Make a new token's network file
    #[command(subcommand)]
    Network(Box<launch::network::Command>),
    /// Check a base block or a run of headers in a file
    Inspect(inspect::Args),
    /// Print a completion script for a shell
    Completions(completions::Args),

    /// Start a small network of real processes, and show what it does
    #[cfg(feature = "lab")]
    Demo(demo::Args),
    /// Simulated chains, scenarios and benchmarks
    #[cfg(feature = "lab")]
    #[command(subcommand)]
    Lab(lab::Command),
}

fn main() -> ExitCode {
    let Cli { command, context } = Cli::parse();
    let result = match command {
        Command::Node(settings) => node::run(*settings, &context),
        Command::Status(args) => status::run(args, &context),
        Command::Roster(command) => roster::run(command, &context),
        Command::Providers => providers::run(&context),
        Command::Provider(command) => provider::run(*command, &context),
        Command::Token(command) => launch::token::run(*command, &context),
        Command::Network(command) => launch::network::run(*command, &context),
        Command::Inspect(args) => inspect::run(args, &context),
        Command::Completions(args) => completions::run(args),

        #[cfg(feature = "lab")]
        Command::Demo(args) => demo::run(args),
        #[cfg(feature = "lab")]
        Command::Lab(command) => lab::run(command, &context),
    };
    result.map_or_else(|error| context.report(&error), |()| ExitCode::SUCCESS)
}
