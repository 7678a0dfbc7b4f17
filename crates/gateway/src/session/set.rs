//! `SET` and `set_config`, for the settings that are more than a value: the token, the role, and those that
//! belong to a transaction.

use tributary_epoch::Epoch;
use tributary_sql::Modes;
use tributary_value::{SqlError, SqlResult, SqlState};

use super::block::Blocks;
use super::caller::Caller;
use super::clock::SessionClock;
use super::doubt::Doubt;
use super::login::Actor;
use super::settings::{
    AUTHORIZATION, DEFAULT_ISOLATION, DEFAULT_READ_ONLY, ISOLATION, NO_ROLE, READ_ONLY, ROLE,
    TOKEN, normalize,
};
use crate::codec::Tag;

/// For a setting in the startup packet.
pub fn set_at_startup(caller: &mut Caller, name: &str, value: &str) -> SqlResult<()> {
    match name.to_ascii_lowercase() {
        name if name == TOKEN => merge_token(caller, value).map(drop),
        name if name == ROLE && value != NO_ROLE || name == AUTHORIZATION => {
            Err(SqlError::unsupported(format_args!("setting {name} on connecting"))
                .with_hint("Use SET ROLE."))
        }
        name => caller.locals.settings.set_at_startup(name, value),
    }
}

/// Carries out the `set_config` calls of a statement, if it succeeded.
pub fn apply_set_config<T>(
    caller: &mut Caller,
    blocks: &mut Blocks,
    result: SqlResult<T>,
) -> SqlResult<T> {
    let requested = caller.locals.settings.take_requested();
    let value = result?;
    for ((name, local), value) in requested {
        set(caller, blocks, &name, value.as_deref(), local)?;
    }
    Ok(value)
}

pub fn set(
    caller: &mut Caller,
    blocks: &mut Blocks,
    name: &str,
    value: Option<&str>,
    local: bool,
) -> SqlResult<()> {
    match (name, value) {
        (ROLE, Some(role)) if role != NO_ROLE => admit_role(caller, role)?,
        (AUTHORIZATION, Some(user)) if Some(user) != caller.settings().get(name) => {
            admit_role(caller, user)?;
            let error = SqlError::unsupported("SET SESSION AUTHORIZATION to another role");
            return Err(error.with_hint("Use SET ROLE."));
        }
        (AUTHORIZATION, _) => set(caller, blocks, ROLE, None, local)?,
        _ => {}
    }
    let settings = &mut caller.locals.settings;
    match (name, value) {
        (TOKEN, Some(token)) => {
            let epoch = merge_token(caller, token)?;
            blocks.open.iter_mut().for_each(|it| it.is_outrun |= it.transaction.is_before(epoch));
        }
        (TOKEN, None) => {}
        // These are reset to PostgreSQL's own defaults, whatever the session's are.
        (ISOLATION, level) => {
            let level = level.unwrap_or("read committed");
            blocks.set_modes(
                &Modes { isolation: Some(normalize(name, level)?), read_only: None },
                settings,
            )?;
        }
        (READ_ONLY, on) => {
            let read_only = Some(normalize(name, on.unwrap_or("off"))? == "on");
            blocks.set_modes(&Modes { isolation: None, read_only }, settings)?;
        }
        _ => {
            blocks.remember(settings);
            if local {
                blocks.begin_implicitly(settings);
            }
            if matches!(name, DEFAULT_ISOLATION | DEFAULT_READ_ONLY) {
                blocks.keep_modes(settings)?;
            }
            settings.set(name, value, local)?;
        }
    }
    Ok(())
}

fn admit_role(caller: &mut Caller, role: &str) -> SqlResult<()> {
    let settings = &mut caller.locals.settings;
    settings.cluster = Some(caller.cluster.clone());
    Actor::of(settings.login.as_ref()).check_may_become(role, &caller.cluster.catalog())
}

/// `RESET ALL`, which leaves an open transaction its modes.
pub fn reset_all(caller: &mut Caller, blocks: &mut Blocks) -> SqlResult<Tag> {
    let settings = &mut caller.locals.settings;
    blocks.remember(settings);
    if blocks.is_open() || settings.has_chosen_default_modes() {
        blocks.keep_modes(settings)?;
    }
    settings.reset_all();
    Ok(Tag::plain("RESET"))
}

/// Takes effect at once, and for good. If this node is behind the token, it is the next
/// statement that waits: a client that ignored a failed `SET` would otherwise go backwards.
fn merge_token(caller: &mut Caller, token: &str) -> SqlResult<Epoch> {
    let (token, time) = SessionClock::unstamp(token);
    let (token, doubt) = Doubt::split_off(token);
    let token = caller.cluster.read_token(token).map_err(|error| {
        let message = format!("invalid value for parameter \"{TOKEN}\": {error}");
        SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
            .with_hint(format!("Pass on what SHOW {TOKEN} returned, unchanged."))
    })?;
    caller.progress.merge(&caller.cluster, token);
    caller.raise_clock(time);
    doubt.into_iter().for_each(|doubt| caller.add_doubt(doubt));
    // It may stand for an epoch that has yet to be made.
    Ok(if caller.progress.has_claim() || doubt.is_some() { Epoch(u64::MAX) } else { token.epoch })
}
