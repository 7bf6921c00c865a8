//! The `kestrel` binary. Each command has a file of its own, and `cli` holds what they share.

mod access;
mod autostart;
mod background;
mod cli;
mod clock;
mod completions;
#[cfg(feature = "lab")]
mod demo;
mod inspect;
mod keys;
#[cfg(feature = "lab")]
mod lab;
mod launch;
mod maintainer;
mod monitor;
mod node;
mod page;
mod pair;
mod provider;
mod providers;
mod release;
mod roster;
mod server;
mod shipped;
mod snapshot;
mod status;
mod trade;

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
    /// Start the node in the background, unless it is running, and open its web page
    Open(background::Args),
    /// Start the node in the background, unless it is running
    Start(background::Args),
    /// Stop the node
    Stop,
    /// Show where the background node's log is, and its last lines
    Log,
    /// Show or set whether the node starts when you log in
    Autostart(autostart::Args),
    /// Run a lite node in this terminal
    Node(Box<cli::Settings>),
    /// Show whether the node is synced, and at which block
    Status(status::Args),
    /// Show each provider's tip and standing
    Providers,
    /// Go by the providers' time, if this computer's clock is fast
    #[command(subcommand)]
    Clock(clock::Command),
    /// Print the link to the node's web page
    Page,
    /// Show a QR code that opens the page on a phone, which can then read, or trade within two prices
    Pair(pair::Args),
    /// Issue and revoke API tokens that can only read, receive or trade
    #[command(subcommand)]
    Access(access::Command),
    /// Make, back up, restore and unlock the wallet
    #[command(subcommand)]
    Wallet(trade::wallet::Command),
    /// Show addresses to be paid at
    Receive(trade::receive::Args),
    /// Give many customers lasting addresses, list their deposits, and sweep those
    #[command(subcommand)]
    Deposits(trade::deposits::Command),
    /// Make a payment link and its QR code, or read a link
    Link(trade::link::Args),
    /// Label addresses and items, and export or import the labels
    #[command(subcommand)]
    Label(trade::label::Command),
    /// Show the wallet's balance, or any token address's
    Balance(trade::balance::Args),
    /// Pay tokens or base coin
    Send(trade::send::Args),
    /// Pay a list of payees with one order
    SendMany(trade::send::Many),
    /// Show the price of one token, its history, or the latest swaps
    Price(trade::price::Args),
    /// Buy tokens with base coin
    Buy(trade::buy::Args),
    /// Sell tokens for base coin
    Sell(trade::sell::Args),
    /// List, take and cancel offers
    #[command(subcommand)]
    Offer(trade::offer::Command),
    /// Show the fills and deposits since you last looked
    News(trade::news::Args),
    /// Show payments and swaps, with their depth
    History(trade::history::Args),
    /// Look up an incoming payment that is not yet mined
    Unmined(trade::unmined::Args),
    /// Raise the fee of something that is not yet confirmed
    Bump(trade::history::Amend),
    /// Withdraw an offer, or try to stop something that is not yet confirmed
    Cancel(trade::history::Amend),
    /// List, split and merge the wallet's outputs
    Outputs(trade::outputs::Args),
    /// Recover tokens whose output was spent as plain coin
    Reattach(trade::reattach::Args),
    /// List a watch-only wallet's unsigned orders, and submit their signed PSBTs
    #[command(subcommand)]
    Psbt(trade::psbt::Command),
    /// Keep a wallet's keys and sign its PSBTs, on a machine with no network
    Signer(trade::signer::Args),
    /// Set up, check and run a provider
    #[command(subcommand)]
    Provider(Box<provider::Command>),
    /// Set up and run a monitor, which times the providers' outages
    #[command(subcommand)]
    Monitor(Box<monitor::Command>),
    /// Change the list of providers and monitors, as the maintainer
    #[command(subcommand)]
    Roster(roster::Command),
    /// Set up the maintainer's root keys, or replace a stolen or lost key
    #[command(subcommand)]
    Keys(keys::Command),
    /// Check a download, or sign and announce a release
    #[command(subcommand)]
    Release(release::Command),
    /// Issue a new token
    #[command(subcommand)]
    Token(Box<launch::token::Command>),
    /// Make a new token's network file
    #[command(subcommand)]
    Network(Box<launch::network::Command>),
    /// Build and verify the snapshot that ships with a release, and gather its signatures
    #[command(subcommand)]
    Snapshot(snapshot::Command),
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
    if matches!(command, Command::Open(_) | Command::Node(_))
        && let Err(error) = kestrel_os::secrets::shed()
    {
        return context
            .report(&anyhow::Error::new(error).context("cannot drop KESTREL_PASSPHRASE"));
    }
    let result = match command {
        Command::Open(args) => page::open(&args, &context),
        Command::Start(args) => background::start(&args, &context),
        Command::Stop => background::stop(&context),
        Command::Log => background::show_log(&context),
        Command::Autostart(args) => autostart::run(args, &context),
        Command::Node(settings) => node::run(*settings, &context),
        Command::Status(args) => status::run(args, &context),
        Command::Roster(command) => roster::run(command, &context),
        Command::Keys(command) => keys::run(command, &context),
        Command::Release(command) => release::run(command, &context),
        Command::Clock(command) => clock::run(command, &context),
        Command::Providers => providers::run(&context),
        Command::Page => page::run(&context),
        Command::Pair(args) => pair::run(args, &context),
        Command::Access(command) => access::run(command, &context),
        Command::Wallet(command) => trade::wallet::run(command, &context),
        Command::Receive(args) => trade::receive::run(args, &context),
        Command::Deposits(command) => trade::deposits::run(command, &context),
        Command::Link(args) => trade::link::run(args, &context),
        Command::Label(command) => trade::label::run(command, &context),
        Command::Balance(args) => trade::balance::run(args, &context),
        Command::Send(args) => trade::send::run(args, &context),
        Command::SendMany(args) => trade::send::many(args, &context),
        Command::Price(args) => trade::price::run(&args, &context),
        Command::Buy(args) => trade::buy::run(args, &context),
        Command::Sell(args) => trade::sell::run(args, &context),
        Command::Offer(command) => trade::offer::run(command, &context),
        Command::News(args) => trade::news::run(&args, &context),
        Command::History(args) => trade::history::run(args, &context),
        Command::Unmined(args) => trade::unmined::run(args, &context),
        Command::Bump(amend) => amend.run("bump", &context),
        Command::Cancel(amend) => amend.run("cancel", &context),
        Command::Outputs(args) => trade::outputs::run(args, &context),
        Command::Reattach(args) => trade::reattach::run(args, &context),
        Command::Psbt(command) => trade::psbt::run(command, &context),
        Command::Signer(args) => trade::signer::run(args, &context),
        Command::Provider(command) => provider::run(*command, &context),
        Command::Monitor(command) => monitor::run(*command, &context),
        Command::Token(command) => launch::token::run(*command, &context),
        Command::Network(command) => launch::network::run(*command, &context),
        Command::Snapshot(command) => snapshot::run(command, &context),
        Command::Inspect(args) => inspect::run(args, &context),
        Command::Completions(args) => completions::run(args),

        #[cfg(feature = "lab")]
        Command::Demo(args) => demo::run(args),
        #[cfg(feature = "lab")]
        Command::Lab(command) => lab::run(command, &context),
    };
    cli::log::flush();
    result.map_or_else(|error| context.report(&error), |()| ExitCode::SUCCESS)
}
