//! What holds notices, which are now digests: reports, prepares and frames.
//!
//! Invariant: a converted frame is the one that the sequencer would make of its converted reports, so replicas at
//! different points of the log end with the same bytes. Each pack was one report's, and merging keeps their order.

use anyhow::{Context, Result};
use tributary_epoch::{Digest, Frame, Prepare, Report, Vote};
use tributary_schema::{KeyHash, SourceId};

use super::pack::unpack;
use super::{by_name, each};
use crate::v8::sequencer::{self as old, Bare};

fn digest((packs, others): old::Notices) -> Result<Digest> {
    let (mut bare, mut swept) = (Vec::new(), Vec::new());
    for notice in others {
        match notice {
            Bare::Key(source, hash) => bare.push((SourceId(source), KeyHash(hash))),
            Bare::All(source) => swept.push((SourceId(source), None)),
            Bare::Many(source, roster) => swept.push((SourceId(source), Some(by_name(&roster)?))),
        }
    }
    let mut parts = each(packs, |packed| {
        Ok(Digest::new(&unpack(&packed).context("no pack of changes")?.into(), [], []))
    })?;
    parts.push(Digest::new(&Default::default(), bare, swept));
    Ok(Digest::merge(parts.iter().map(|part| (0, part))))
}

pub fn prepare(old::Prepare { position, notices }: old::Prepare) -> Result<Prepare> {
    Ok(Prepare { position: by_name(&position)?, digest: digest(notices)? })
}

/// A shard's report to the sequencer.
pub fn report(old: old::Report) -> Result<Report> {
    let vote = |it: old::Vote| {
        Ok(Vote {
            transaction: by_name(&it.transaction)?,
            choice: it.prepare.map(prepare).transpose()?.into(),
        })
    };
    let (after, through, resolved, backfilled, birth) =
        by_name(&(old.after, old.through, old.resolved, old.backfilled, old.birth))?;
    let (digest, votes) = (digest(old.notices)?, each(old.votes, vote)?);
    Ok(Report { after, through, digest, votes, resolved, backfilled, birth })
}

/// All but its events.
pub fn frame(old: old::Frame) -> Result<Frame> {
    let advances = each(old.advances, |it| Ok((it.span, digest(it.notices)?)))?;
    let (spans, digests): (Vec<_>, Vec<_>) = advances.into_iter().unzip();
    let (epoch, spans, decisions, resolved) =
        by_name(&(old.epoch, spans, old.decisions, old.resolved))?;
    let digest = Digest::merge(digests.iter().enumerate());
    Ok(Frame { epoch, spans, digest, decisions, resolved, events: Vec::new() })
}
