//! `kestrel page` and `kestrel open`: the ways to the node's web page.

use std::io::{self, Write as _};
use std::path::Path;

use anyhow::Context as _;
use kestrel_node::folder::OPENER_FILE;
use kestrel_os::file::{self, Readers};
use serde_json::json;

use crate::background;
use crate::cli::Context;

pub fn run(context: &Context) -> anyhow::Result<()> {
    let link = context.client()?.page_link()?;
    if !context.json {
        eprintln!(
            "Open this in a browser. It works once, and gives access to the wallet, so keep it to yourself."
        );
    }
    context.show(&json!({ "link": link }), |_| link.clone())
}

/// A shortcut has no terminal, so the browser also shows why a node did not start.
pub fn open(args: &background::Args, context: &Context) -> anyhow::Result<()> {
    let link = background::start(args, context).and_then(|()| context.client()?.page_link());
    let html = match &link {
        Ok(link) => format!(
            r#"<meta http-equiv="refresh" content="0;url={link}"><a href="{link}">Open Kestrel</a>"#
        ),
        Err(error) => {
            let cause = format!("{error:#}").replace('&', "&amp;").replace('<', "&lt;");
            format!(r#"<h1>Kestrel could not open</h1><p style="white-space: pre-wrap">{cause}"#)
        }
    };
    let shown = show_in_browser(&context.folder()?.join(OPENER_FILE), &html);
    link?;
    shown.context("cannot open a browser; `kestrel page` prints a link to the page")?;
    if !context.json {
        eprintln!("If no page opens in your browser, `kestrel page` prints a link to it.");
    }
    Ok(())
}

fn show_in_browser(path: &Path, html: &str) -> io::Result<()> {
    let page = format!("<!doctype html><meta charset=\"utf-8\"><title>Kestrel</title>{html}\n");
    match file::write_whole(path, page.as_bytes(), Readers::Owner, true) {
        Err(file::WriteError::Unwritten(_)) => {
            let (mut spare, path) = background::spare_file(".html")?;
            spare.write_all(page.as_bytes())?;
            open::that_detached(path)
        }
        _ => open::that_detached(std::path::absolute(path)?),
    }
}
