//! Tells the owner of fills and deposits: over HTTP, and by running a program of the owner's.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_store::{Disk, map_with_retries, replace_file};
use kestrel_wallet::Error;
use kestrel_wallet::api::{Cursor, News, Notice, Seen};
use kestrel_wallet::limits::IDLE_SEARCH;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Body, Purse, Refusal, Reply};
use crate::limits::{EVENT_PROGRAM_TIME, NEWS_PAGE, PULSE, UNSAVED_EVENTS};
use crate::platform::Family;
use crate::{Setup, blocking};

pub(super) fn attach(setup: &mut Setup, purse: &Purse) {
    let seen = Bookmark::new(setup.disk(), "news-seen.cursor");
    let routes = OpenApiRouter::new().routes(routes!(news)).routes(routes!(mark_seen));
    setup.private_routes(routes.with_state((purse.clone(), seen)));
    if let Some(program) = purse.0.handle.config().on_event.clone() {
        setup.spawn(herald(
            purse.clone(),
            program,
            Bookmark::new(setup.disk(), "news-told.cursor"),
        ));
    }
}

/// A reader's place in the events. Losing it costs only hearing some news twice, so it is not in the wallet's file.
#[derive(Clone)]
struct Bookmark {
    disk: Arc<dyn Disk>,
    file: &'static str,
    /// None until the file has been read.
    place: Arc<Mutex<Option<Option<Cursor>>>>,
}

impl Bookmark {
    fn new(disk: Arc<dyn Disk>, file: &'static str) -> Self {
        Self { disk, file, place: Arc::default() }
    }

    async fn get(&self) -> Option<Cursor> {
        let (Self { disk, file, .. }, mut place) =
            (self.clone(), self.place.clone().lock_owned().await);
        let read = move || str::from_utf8(&map_with_retries(&*disk, file).ok()?).ok()?.parse().ok();
        blocking(move || *place.get_or_insert_with(read)).await
    }

    async fn set(&self, cursor: Cursor) {
        let (Self { disk, file, .. }, mut place) =
            (self.clone(), self.place.clone().lock_owned().await);
        let save = blocking(move || {
            *place = Some(Some(cursor));
            replace_file(&*disk, file, cursor.to_string().as_bytes())
        });
        if let Err(error) = save.await {
            tracing::debug!(%error, file, "cannot save a place in the news");
        }
    }
}

/// The fills and deposits since the owner last marked the news as seen, and what has been undone or has failed.
///
/// Unlike other calls, it does not keep an idle wallet's search prompt, so a page may ask for it all day.
#[utoipa::path(get, path = "/v1/wallet/news", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = News), Refusal))]
async fn news(State((purse, seen)): State<(Purse, Bookmark)>) -> Reply<News> {
    let (after, time) = (seen.get().await, purse.time());
    let news = purse.with(move |wallet, _| Ok(wallet.unseen_news(after, NEWS_PAGE, time)));
    news.await.map(Json).map_err(|error| purse.refusal(error))
}

/// Marks the news as seen, up to the `cursor` of an earlier reply. It gives what has come since.
#[utoipa::path(post, path = "/v1/wallet/news/seen", tag = "wallet", request_body = Seen, security(("token" = [])),
    responses((status = OK, body = News), Refusal))]
async fn mark_seen(
    State((purse, seen)): State<(Purse, Bookmark)>,
    Body(Seen { cursor }): Body<Seen>,
) -> Reply<News> {
    _ = purse.reply(move |wallet, _| wallet.resume_at(&cursor.to_string())).await?;
    seen.set(cursor).await;
    news(State((purse, seen))).await
}

/// Runs the program for each notice, oldest first. The place is saved afterwards, so a crash repeats notices
/// and loses none.
async fn herald(purse: Purse, program: PathBuf, told: Bookmark) {
    purse.created().await;
    let (mut after, mut progress) = (told.get().await, purse.progress());
    loop {
        let time = purse.time();
        let read = purse.serve(move |wallet, _| {
            Ok::<_, Error>(wallet.news(after.or(Some(wallet.cursor())), time))
        });
        let Ok(News { notices, cursor, .. }) = read.await else {
            sleep(PULSE).await;
            continue;
        };
        for notice in notices.iter().rev() {
            if let Err(error) = tell(&program, notice).await {
                let (program, item) = (program.display(), notice.item.id);
                tracing::warn!(%program, item, %error, "the program of the setting `on_event` has failed");
            }
        }
        let is_far = |saved: Cursor| saved.number.abs_diff(cursor.number) >= UNSAVED_EVENTS;
        if !notices.is_empty() || told.get().await.is_none_or(is_far) {
            told.set(cursor).await;
        }
        after = Some(cursor);
        // Asking keeps the search prompt, and a quote's new prices need not be read one by one.
        let _ = timeout(IDLE_SEARCH / 2, progress.wait_for(|it| *it != Some(cursor.number)))
            .await
            .is_ok();
        sleep(PULSE).await;
    }
}

/// No shell takes part. The argument is the node's own words, and labels come only in the JSON.
async fn tell(program: &Path, notice: &Notice) -> io::Result<()> {
    run(program, &notice.text, serde_json::to_string(notice)? + "\n").await
}

async fn run(program: &Path, argument: &str, json: String) -> io::Result<()> {
    let mut command = Command::new(program);
    kestrel_os::secrets::withhold(command.as_std_mut());
    command.arg(argument).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let Family(child) = &mut Family::spawn(&mut command)?;
    let mut input = child.stdin.take().expect("it is piped");
    let end = timeout(EVENT_PROGRAM_TIME, async {
        // A program need not read its input.
        let _ = input.write_all(json.as_bytes()).await;
        drop(input);
        child.wait().await
    });
    let status = end.await.map_err(|_| io::Error::other("it took too long, and was ended"))??;
    status.success().then_some(()).ok_or_else(|| io::Error::other(status.to_string()))
}

#[cfg(all(test, unix))]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    /// A timeout and the node's stop both drop the run.
    #[tokio::test]
    async fn a_program_that_is_ended_takes_its_commands_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let (script, pipe) = (folder.path().join("script"), folder.path().join("script.pipe"));
        std::fs::write(&script, "(echo begun; sleep 30; echo late) >\"$0.pipe\"; true").unwrap();
        assert!(Command::new("mkfifo").arg(&pipe).status().await.unwrap().success());
        let argument = script.to_str().unwrap();
        let begun = blocking(move || {
            let mut lines = BufReader::new(std::fs::File::open(pipe).unwrap()).lines();
            assert_eq!(lines.next().unwrap().unwrap(), "begun");
            lines
        });
        let lines = tokio::select! {
            result = run(Path::new("sh"), argument, String::new()) => panic!("{result:?}"),
            lines = begun => lines,
        };
        assert_eq!(Vec::from_iter(lines.map(Result::unwrap)), [""; 0]);
    }
}
