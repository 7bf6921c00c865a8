//! The scoped tokens that the owner has issued, their file, and the routes that change them.

use std::fmt;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kestrel_protocol::Now;
use kestrel_wallet::Error;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Bounds;
use super::pairing::Invitation;
use crate::api::Routes;
use crate::api::authority::Authority;
use crate::api::tokens::Tokens;
use crate::folder::{TokenFile, hash_of_token as hash};
use crate::wallet::{Body, Refusal, Reply};

const MAX_TOKENS: usize = 100;
const MAX_NAME_BYTES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Balances, the history, deposits, metrics and the market.
    Read,
    /// New addresses and deposits, and no balance.
    Receive,
    /// All of `read`, and trades within its `bounds`.
    Trade,
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// Up to 40 letters, digits, dashes and underscores.
    pub name: String,
    pub scope: Scope,
    /// A trade token needs these, and no other takes them.
    pub bounds: Option<Bounds>,
}

impl Grant {
    pub(super) fn new_token(&self) -> String {
        format!("{}-{}", self.scope, secret::<32>())
    }
}

pub(super) fn secret<const BYTES: usize>() -> String {
    hex::encode(crate::platform::random::<BYTES>().expect("the system gives random bytes"))
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    /// The node keeps only its hash.
    pub token: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ScopedTokens {
    pub tokens: Vec<Grant>,
}

#[derive(Serialize, Deserialize)]
pub(in crate::api) struct Holder {
    pub grant: Grant,
    hash: String,
    #[serde(skip, default = "Authority::scoped")]
    pub authority: Arc<Authority>,
}

/// They last only as long as the owner's token that issued them, whose thief could have issued some too.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::api) struct Grants {
    issuer: String,
    /// One that has ended stays here for as long as the disk would bring it back.
    holders: Vec<Arc<Holder>>,
    /// Oldest first. None has a holder's name.
    #[serde(skip)]
    invitations: Vec<Invitation>,
}

impl Grants {
    /// Those in the folder, unless another token has issued them.
    pub fn read(owners_token: &str, file: Option<&TokenFile>) -> Result<Self, Error> {
        let issuer = hash(owners_token);
        let read = |file: &TokenFile| -> std::io::Result<_> {
            let Some(text) = file.read_grants()? else { return Ok(Vec::new()) };
            let (mut saved, revoked): (Self, _) = (serde_json::from_slice(&text)?, file.revoked()?);
            saved.holders.retain(|it| saved.issuer == issuer && !revoked.contains(&it.hash));
            Ok(saved.holders)
        };
        let holders = file.map(read).transpose().map_err(|cause| {
            let message = format!(
                "cannot read api.token.scoped, so no scoped token works: {cause}. To end them all and issue new ones, delete that file"
            );
            tracing::error!("{message}");
            Error::WrongState(message)
        })?;
        Ok(Self { issuer, holders: holders.unwrap_or_default(), invitations: Vec::new() })
    }

    pub fn save(&mut self, file: &TokenFile) -> Result<(), Error> {
        self.holders.retain(|holder| !holder.authority.has_ended());
        let text = serde_json::to_vec_pretty(self).expect("plain data always encodes");
        file.save_grants(&text).map_err(|cause| Error::Storage(cause.to_string()))
    }

    /// The token ends even if this fails.
    pub fn revoke(&mut self, name: &str, file: &TokenFile) -> Result<(), Error> {
        if self.invitations.extract_if(.., |it| it.grant.name == name).count() > 0 {
            return Ok(());
        }
        let holder = self.holders.iter().find(|it| it.grant.name == name).cloned();
        let holder = holder.ok_or(Error::WrongState("no scoped token has that name".into()))?;
        holder.authority.end();
        file.note_ending();
        let mut ended = self.holders.iter().filter(|it| it.authority.has_ended());
        let marked = ended.try_for_each(|it| file.mark_as_revoked(&it.hash));
        let end_all = |error| {
            tracing::warn!(%error, "cannot save a revocation, so all scoped tokens end when the node stops");
            file.remove_grants()
        };
        self.save(file).or(marked).or_else(end_all).map_err(|cause| {
            Error::WrongState(format!(
                "the token {name} has ended, but would work again after a restart, since the data folder can't be changed: {cause}. Revoke it again once it can"
            ))
        })
    }

    pub fn end_all(&self) {
        self.holders.iter().for_each(|holder| holder.authority.end());
    }

    pub fn find(&self, token: &str) -> Option<Arc<Holder>> {
        let hash = hash(token);
        self.holders.iter().find(|it| it.hash == hash && !it.authority.has_ended()).cloned()
    }

    fn list(&self) -> ScopedTokens {
        ScopedTokens { tokens: self.holders.iter().map(|holder| holder.grant.clone()).collect() }
    }

    /// It refuses what [`Grants::add`] would, so that the owner sees the cause and not the device.
    pub(super) fn invite(&mut self, invitation: Invitation) -> Result<(), Error> {
        self.clone().add(invitation.grant.clone(), "")?;
        self.invitations.retain(|it| it.grant.name != invitation.grant.name);
        if self.invitations.len() == MAX_TOKENS {
            self.invitations.remove(0);
        }
        self.invitations.push(invitation);
        Ok(())
    }

    pub(super) fn invited(&self, code: &str, now: Now) -> Option<Grant> {
        self.invitations.iter().find(|it| it.answers_to(code, now)).map(|it| it.grant.clone())
    }

    pub(super) fn add(&mut self, grant: Grant, token: &str) -> Result<(), Error> {
        let (Grant { name, scope, bounds }, bad) =
            (&grant, |why: &str| Err(Error::BadRequest(why.into())));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_".contains(c);
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.chars().all(is_plain) {
            return bad(&format!(
                "a name has 1 to {MAX_NAME_BYTES} letters, digits, dashes and underscores"
            ));
        } else if (*scope == Scope::Trade) != bounds.is_some() {
            return bad("a trade token needs `bounds`, and no other takes them");
        } else if bounds.is_some_and(|it| !it.is_sound()) {
            return bad(
                "a trade token needs a price to buy or to sell at, and daily fees, all above zero",
            );
        } else if bounds.is_some_and(|it| it.can_lose_to(&it)) {
            return bad(
                "a token that could buy for more than it sells could give everything away, by trading back and forth",
            );
        }
        for Grant { name: other, bounds: theirs, .. } in self.holders.iter().map(|it| &it.grant) {
            let crosses =
                bounds.zip(*theirs).is_some_and(|(a, b)| a.can_lose_to(&b) || b.can_lose_to(&a));
            let why = match () {
                _ if other == name => format!("there is a token named {name}; revoke it first"),
                _ if crosses => format!(
                    "with the token {other}, this could buy for more than it sells; revoke that first"
                ),
                _ if self.holders.len() >= MAX_TOKENS => {
                    format!("there can be {MAX_TOKENS} scoped tokens")
                }
                _ => continue,
            };
            return Err(Error::WrongState(why));
        }
        self.invitations.retain(|it| it.grant.name != *name);
        self.holders
            .push(Holder { grant, hash: hash(token), authority: Authority::scoped() }.into());
        Ok(())
    }
}

pub(in crate::api) fn routes(tokens: &Arc<Tokens>) -> Routes {
    OpenApiRouter::new()
        .routes(routes!(list_tokens, issue_token))
        .routes(routes!(revoke_token))
        .with_state(tokens.clone())
}

/// The scoped tokens, without their secrets.
#[utoipa::path(get, path = "/v1/tokens", tag = "node", security(("token" = [])), responses((status = OK, body = ScopedTokens), Refusal))]
async fn list_tokens(State(tokens): State<Arc<Tokens>>) -> Reply<ScopedTokens> {
    Ok(Json(tokens.grants().await?.list()))
}

/// Issues a token that can only read, receive or trade.
#[utoipa::path(post, path = "/v1/tokens", tag = "node", request_body = Grant, security(("token" = [])),
    responses((status = OK, body = IssuedToken), Refusal))]
async fn issue_token(
    State(tokens): State<Arc<Tokens>>,
    Body(grant): Body<Grant>,
) -> Reply<IssuedToken> {
    let token = grant.new_token();
    let issued = token.clone();
    tokens.change_grants(move |grants| grants.add(grant, &issued)).await?;
    Ok(Json(IssuedToken { token }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Revocation {
    name: String,
}

/// Ends a scoped token with its requests, waiting orders and connections, or an unused pairing link. The orders that it has placed stay.
#[utoipa::path(post, path = "/v1/tokens/revoke", tag = "node", request_body = Revocation, security(("token" = [])),
    responses((status = OK, body = ScopedTokens), Refusal))]
async fn revoke_token(
    State(tokens): State<Arc<Tokens>>,
    Body(Revocation { name }): Body<Revocation>,
) -> Reply<ScopedTokens> {
    tokens.clone().revoke(name).await?;
    Ok(Json(tokens.grants().await?.list()))
}
