//! `kestrel wallet`: making, backing up and restoring the wallet, and its lock.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use kestrel_ledger::trim_paste;
use kestrel_node::api::StatusReply;
use kestrel_wallet::api::{
    Backup, ChangePassphrase, Create, Created, History, Info, Rescan, Restore, Reveal, Texts,
    Unlock, Watch,
};
use kestrel_wallet::{Error, Seed, backup, typed};
use serde_json::json;
use zeroize::Zeroizing;

use super::order::{Consent, is_refusal, with_passphrase};
use super::secret::{self, Protection};
use super::text;
use crate::cli::{BLOCKS_BAR, Client, Context, progress_bar};

const POLL: Duration = Duration::from_millis(200);
const FEWEST_WORDS: usize = 12;
/// Commands leave a wallet locked from its first moment, however they end.
const LOCKED: Option<u32> = Some(0);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a wallet, and show its twelve words
    Create(Protection),
    /// Restore a wallet from its words or a backup file, and search the chain for it
    Restore(RestoreArgs),
    /// Follow a wallet from its descriptors, with no private keys on this computer
    Watch {
        /// A file with the five descriptors, `-` for standard input, or the descriptors themselves
        #[arg(required = true)]
        descriptors: Vec<String>,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Print the descriptors with which another node can watch this wallet
    Descriptors,
    /// Write the seed, still encrypted, the history and the signed offers to a new file
    Backup {
        /// The file to write. It must not exist yet
        #[arg(required_unless_present = "words")]
        file: Option<PathBuf>,
        /// Show the seed's words instead
        #[arg(long, conflicts_with = "file")]
        words: bool,
    },
    /// Change the passphrase. Without a terminal, the new one is in KESTREL_NEW_PASSPHRASE
    Passphrase(Protection),
    /// Search the chain again
    Rescan {
        #[command(flatten)]
        search: SearchArgs,
        /// Try this many more keys on each chain, for payments outside the wallet's range
        #[arg(long, value_name = "COUNT")]
        more_keys: Option<u32>,
    },
    /// Try the same words with another BIP39 passphrase, after a restore that found nothing
    Extension(Waiting),
    /// Move what lies on keys outside the wallet's rings into them
    Migrate(Consent),
    /// Declare that this is the wallet's only copy, so that it takes keys of your own, such as `--key rent`
    ///
    /// Only this folder knows which of those keys have been used. So you declare that no other copy will
    /// run, that all orders of earlier copies show in `kestrel history`, and that this disk is never
    /// copied or rolled back, as by a snapshot of a virtual machine. If that is false, an order that is
    /// repeated with such a key can be paid twice. The key that --dry-run prints needs no declaration.
    OnlyCopy,
    /// Show the lock, the search's progress and any gaps
    Info,
    /// Keep the wallet ready to sign, as a bot needs
    Unlock {
        /// Lock it again after this long [default: when the node stops]
        #[arg(long)]
        seconds: Option<u32>,
    },
    /// Forget the decrypted seed
    Lock,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup, or a file with the words; `-` is standard input [default: ask for the words]
    file: Option<PathBuf>,
    /// Words given here by mistake, so that the refusal can say what to do
    #[arg(hide = true)]
    more: Vec<String>,
    /// With words: ask for the BIP39 passphrase that another wallet made them with
    #[arg(long)]
    extension: bool,
    #[command(flatten)]
    protection: Protection,
    #[command(flatten)]
    waiting: Waiting,
}

#[derive(clap::Args)]
pub struct SearchArgs {
    /// The first block to search [default: the token's genesis]
    #[arg(long, value_name = "HEIGHT", value_parser = typed::height)]
    from_height: Option<u32>,
    #[command(flatten)]
    waiting: Waiting,
}

#[derive(clap::Args)]
pub struct Waiting {
    /// Return at once, while the node searches
    #[arg(long)]
    no_wait: bool,
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    let info: Info = match command {
        Command::Create(protection) => return create(&protection, &client, context),
        Command::Restore(args) => restore(args, &client)?,
        Command::Watch { descriptors, waiting } => {
            let read = |given: String| match given.contains("tr(") {
                true => Ok(given),
                false => secret::read_text(given.as_ref()).map(|text| text.to_string()),
            };
            let descriptors =
                Texts::List(descriptors.into_iter().map(read).collect::<Result<_, _>>()?);
            waiting.search(&client, client.post("/v1/wallet/watch", &Watch { descriptors })?)?
        }
        Command::Descriptors => {
            let read = || client.get::<Info>("/v1/wallet", &[]);
            let mut info = read()?;
            if info.old_descriptors {
                ensure!(
                    !info.watch_only,
                    "this wallet was given descriptors that some wallets misread; take new ones from where its keys are, as with `kestrel signer descriptors`"
                );
                info = with_passphrase(&client, read).context(
                    "an earlier release's wallet must be unlocked once to give its descriptors",
                )?;
            }
            return show_descriptors(&info.descriptors, context);
        }
        Command::Backup { file: Some(file), .. } => return write_backup(&file, &client, context),
        Command::Backup { file: None, .. } => {
            return hand_over(&reveal(&client)?, &client, context);
        }
        Command::Rescan { search: SearchArgs { from_height, waiting }, more_keys } => {
            let body = Rescan { from_height, more_keys };
            waiting.search(&client, client.post("/v1/wallet/rescan", &body)?)?
        }
        Command::Migrate(consent) => {
            return consent.place(context, "/v1/wallet/migrate", |options| options);
        }
        Command::Extension(waiting) => {
            let (passphrase, extension) = (own_passphrase(&client)?, secret::extension()?);
            let body = json!({ "passphrase": passphrase, "extension": extension });
            await_restore(client.post("/v1/wallet/extension", &body)?, &waiting, &client)?
        }
        Command::Passphrase(protection) => {
            let passphrase = own_passphrase(&client)?;
            let new_passphrase = protection.passphrase_in(secret::NEW_PASSPHRASE_VARIABLE)?;
            let change = ChangePassphrase { passphrase, new_passphrase, kdf_memory_mib: None };
            let info = client.post("/v1/wallet/passphrase", &change)?;
            let done = if protection.no_passphrase { "removed" } else { "changed" };
            eprintln!(
                "The passphrase is {done}. Earlier backups and copies of the data folder still open as they did."
            );
            info
        }
        Command::OnlyCopy => client.post("/v1/wallet/only-copy", &())?,
        Command::Info => client.get("/v1/wallet", &[])?,
        Command::Unlock { seconds } => {
            let unlock = Unlock { passphrase: own_passphrase(&client)?, seconds, holder: None };
            client.post("/v1/wallet/unlock", &unlock)?
        }
        Command::Lock => client.post("/v1/wallet/lock", &())?,
    };
    context.show(&info, describe)
}

pub(super) fn show_descriptors(descriptors: &[String], context: &Context) -> anyhow::Result<()> {
    context.show(&json!({ "descriptors": descriptors }), |_| descriptors.join("\n"))
}

fn create(protection: &Protection, client: &Client, context: &Context) -> anyhow::Result<()> {
    ensure!(present(client).is_none(), Error::WalletExists);
    let passphrase = protection.new_passphrase()?;
    let create = Create { passphrase, kdf_memory_mib: None, unlock_seconds: LOCKED };
    hand_over(&client.post("/v1/wallet", &create)?, client, context)
        .context("the wallet is made, and `kestrel wallet backup --words` shows its words")
}

/// It asks the node for nothing else, since a damaged wallet may give only its words.
fn reveal(client: &Client) -> anyhow::Result<Created> {
    let ask = |passphrase| client.post("/v1/wallet/words", &Reveal { passphrase });
    match ask(Zeroizing::default()) {
        Err(error) if is_refusal(&error, &Error::WrongPassphrase) => {
            ask(secret::passphrase("Passphrase: ")?)
        }
        reply => reply,
    }
}

/// The node reminds the owner of the words until they have been printed.
fn hand_over(seed: &Created, client: &Client, context: &Context) -> anyhow::Result<()> {
    print_words(seed, context)?;
    // A wallet whose disk is failing can't note it, and only goes on reminding.
    let _ = client.post::<Info>("/v1/wallet/words/backed-up", &());
    Ok(())
}

pub(super) fn print_words(seed: &Created, context: &Context) -> anyhow::Result<()> {
    let text = if context.json { serde_json::to_string_pretty(seed)? } else { words(seed) };
    // Unlike other output, this has failed if its reader has gone.
    writeln!(stdout(), "{text}").context("cannot write the words")
}

fn restore(args: RestoreArgs, client: &Client) -> anyhow::Result<Info> {
    let RestoreArgs { file, more, extension, protection, waiting } = args;
    // The refusal must not repeat them, as one about a missing file would.
    let is_seed = |file: &PathBuf| {
        !file.exists() && file.to_string_lossy().split_whitespace().count() >= FEWEST_WORDS
    };
    ensure!(
        more.is_empty() && !file.as_ref().is_some_and(is_seed),
        "give one file, or nothing to be asked for the words; as arguments they show to other users and stay in the shell's history"
    );
    let present = present(client);
    let is_empty = || {
        anyhow::Ok(
            present.as_ref().is_some_and(|it| it.restored) && newest(client)?.items.is_empty(),
        )
    };
    ensure!(present.is_none() || is_empty()?, Error::WalletExists);
    let mut text = read_words_or_backup(file)?;
    let common =
        Restore { unlock_seconds: LOCKED, replace: present.is_some(), ..Restore::default() };
    let restore = if backup::is_one(&text) {
        let sealed = match backup::vault(&text) {
            Err(Error::WatchOnly) => false,
            vault => vault?.is_encrypted(),
        };
        let passphrase = secret::passphrase_if(sealed, "The backup's passphrase: ")?;
        Restore { backup: Some(std::mem::take(&mut text)), passphrase, ..common }
    } else {
        let extension = extension.then(secret::extension).transpose()?;
        Seed::from_words(&text, extension.as_ref().map_or("", |text| text))?;
        let passphrase = protection.new_passphrase()?;
        Restore { words: Some(text), extension, passphrase, ..common }
    };
    let info = client.post("/v1/wallet/restore", &restore)?;
    if restore.replace {
        eprintln!("The empty wallet is kept in the data folder, as replaced-TIME.backup.");
    }
    await_restore(info, &waiting, client)
}

/// The text of a file, or without one the words that the owner types.
pub(super) fn read_words_or_backup(file: Option<PathBuf>) -> anyhow::Result<Zeroizing<String>> {
    let text = match file {
        None if stdin().is_terminal() => secret::words(secret::hidden, kestrel_os::is_pasting)?,
        file => secret::read_text(&file.unwrap_or("-".into()))?,
    };
    // The file may be what `wallet create --json` printed.
    let printed = serde_json::from_str::<Created>(trim_paste(&text));
    Ok(printed.map_or(text, |created| words(&created).into()))
}

fn newest(client: &Client) -> anyhow::Result<History> {
    client.get("/v1/wallet/history", &[("limit", "1")])
}

fn await_restore(info: Info, waiting: &Waiting, client: &Client) -> anyhow::Result<Info> {
    let info = waiting.search(client, info)?;
    if info.rescanning_from.is_none()
        && let history = newest(client)?
        && history.items.is_empty()
    {
        match history.incomplete_from {
            Some(from) => eprintln!(
                "Nothing has shown yet, but the search is not whole from block {from}. See `kestrel balance` later."
            ),
            None => eprintln!(
                "The search found nothing. If the words have a BIP39 passphrase, or it was mistyped, run `kestrel wallet extension`. To try other words, restore again."
            ),
        }
    }
    Ok(info)
}

fn write_backup(file: &Path, client: &Client, context: &Context) -> anyhow::Result<()> {
    let Backup { backup } = client.get("/v1/wallet/backup", &[])?;
    let note = match backup::vault(&backup) {
        Err(Error::WatchOnly) => "It has no seed, and shows the history to whoever reads it.",
        Err(error) => return Err(error.into()),
        Ok(vault) if vault.is_encrypted() => {
            "Reading or restoring it takes the wallet's passphrase."
        }
        Ok(_) => "It is not encrypted: whoever reads it can spend.",
    };
    kestrel_network::write_private(file, &backup, false).context("the backup failed")?;
    context.show(&json!({ "file": file.to_string_lossy() }), |_| {
        format!("Wrote {}. {note}", file.display())
    })
}

/// The node's wallet, to save typing secrets for a call that can only be refused. Any other trouble
/// is left to that call.
fn present(client: &Client) -> Option<Info> {
    client.get("/v1/wallet", &[]).ok()
}

fn own_passphrase(client: &Client) -> anyhow::Result<Zeroizing<String>> {
    secret::passphrase_if(client.get::<Info>("/v1/wallet", &[])?.encrypted, "Passphrase: ")
}

impl Waiting {
    pub(super) fn search(&self, client: &Client, mut info: Info) -> anyhow::Result<Info> {
        let bar = progress_bar(0, BLOCKS_BAR);
        while let Some(from) = info.rescanning_from.filter(|_| !self.no_wait) {
            let StatusReply { condition, target, .. } = client.get("/v1/status", &[])?;
            bar.set_message(format!(
                "Searching; Ctrl-C leaves that to the node, which is {condition}. {}",
                info.gaps.first().map_or("", String::as_str)
            ));
            bar.set_length((target.height + 1).saturating_sub(from).into());
            bar.set_position((info.scanned + 1).saturating_sub(from).into());
            std::thread::sleep(POLL);
            info = client.get("/v1/wallet", &[])?;
        }
        Ok(info)
    }
}

fn words(Created { words, has_extension, .. }: &Created) -> String {
    format!("{}\n\n  {}", Seed::advice(*has_extension), words.as_str())
}

fn describe(info: &Info) -> String {
    let lock = match (info.encrypted, info.locked, info.locks_at) {
        _ if info.watch_only => "not on this computer: the wallet is watch-only".into(),
        (false, ..) => "not encrypted".into(),
        (true, true, _) => "locked".into(),
        (true, false, Some(time)) => format!("unlocked until {}", kestrel_wallet::utc(time)),
        (true, false, None) => "unlocked until the node stops".into(),
    };
    let reminder = "not written down yet; `kestrel wallet backup --words` shows them";
    let searching = if info.rescanning_from.is_some() { ", and still searching" } else { "" };
    let lines = [
        ("seed", Some(lock)),
        ("words", (!info.words_backed_up).then(|| reminder.into())),
        ("extension", info.has_extension.then(|| "yes, so the words alone are not enough".into())),
        (
            "copies",
            info.other_copy
                .as_ref()
                .map(|sign| format!("{sign}; see `kestrel wallet only-copy --help`")),
        ),
        (
            "deposits",
            (info.deposit_addresses > 0)
                .then(|| format!("addresses for {} customers", info.deposit_addresses)),
        ),
        ("followed", info.block.map(text::block)),
        ("searched", Some(format!("up to block {}{searching}", info.scanned))),
        ("fee rate", Some(format!("{} units a virtual byte", info.fee_rate))),
    ];
    let gaps = info.gaps.iter().map(|gap| ("gap", Some(gap.clone())));
    let remake = |id| {
        format!(
            "item {id} holds no fee for its cancellation; `kestrel offer remake {id}` gives it one"
        )
    };
    let offers = info.offers_without_reserve.iter().map(|id| ("old offer", Some(remake(id))));
    let stuck = |id| ("stuck", Some(format!("item {id}; `kestrel history {id}` says what to do")));
    let items = offers.chain(info.stuck.iter().map(stuck));
    format!("wallet\n{}", text::table(lines.into_iter().chain(gaps).chain(items)))
}
