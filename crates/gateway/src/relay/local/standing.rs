//! Whether a session is only relaying, or is being served.
//!
//! Relaying is the ground state, and nothing is asked of PostgreSQL in it until a cache could answer a read. A vetting
//! or a recheck then makes the session a served one. It falls back as soon as PostgreSQL runs anything for it that
//! may have changed it: a trigger, a view or an operator can change its role or settings, and no reply need show that.
//!
//! Invariant: a served session's state in PostgreSQL is the one that its vetting has.

use std::collections::BTreeMap;

use tributary_value::Zone;

use crate::relay::conversation::Finished;
use crate::relay::vet::Vetted;

pub enum Standing {
    /// With its last vetting, which a short question may show to hold still.
    Relaying(Option<Vetted>, Doubts),
    Served(Served),
}

/// What PostgreSQL has run for a session since it was last served.
#[derive(Clone, Copy, Default)]
pub struct Doubts {
    /// Whether it has run anything at all.
    pub has_run: bool,
    /// Whether a statement has looked as if it changed the session.
    pub is_altered: bool,
    /// What `tributary.monotonic_reads` was shown to be, if that was after any such statement.
    pub shown_monotonic: Option<bool>,
    /// Whether its rights or names may have changed, though the session itself has not.
    pub must_vet: bool,
    /// Whether a statement could have been a `LOAD`.
    pub may_have_loaded: bool,
}

pub struct Served {
    pub vetted: Vetted,
    /// Whether that was too old when this batch last began.
    pub has_lapsed: bool,
    /// Those of the application's own that have been asked for since PostgreSQL last ran anything.
    pub settings: BTreeMap<String, Option<String>>,
    /// When the transaction that PostgreSQL has open began, if it has said so.
    pub block_time: Option<i64>,
}

impl Default for Standing {
    fn default() -> Standing {
        Standing::Relaying(None, Doubts::default())
    }
}

impl Standing {
    pub fn served(&self) -> Option<&Served> {
        if let Standing::Served(served) = self { Some(served) } else { None }
    }

    pub fn served_mut(&mut self) -> Option<&mut Served> {
        if let Standing::Served(served) = self { Some(served) } else { None }
    }

    /// The vetting that it may be served under now.
    pub fn trusted(&self) -> Option<&Vetted> {
        self.served().filter(|it| !it.has_lapsed).map(|it| &it.vetted)
    }

    /// Its last, which may no longer hold.
    pub fn vetting(&self) -> Option<&Vetted> {
        match self {
            Standing::Relaying(last, _) => last.as_ref(),
            Standing::Served(served) => Some(&served.vetted),
        }
    }

    pub fn vetting_mut(&mut self) -> Option<&mut Vetted> {
        match self {
            Standing::Relaying(last, _) => last.as_mut(),
            Standing::Served(served) => Some(&mut served.vetted),
        }
    }

    pub fn doubts(&self) -> Doubts {
        if let Standing::Relaying(_, doubts) = self { *doubts } else { Doubts::default() }
    }

    /// Makes it a relaying one.
    pub fn doubt(&mut self, is_altered: bool) -> &mut Doubts {
        if let Standing::Served(_) = self
            && let Standing::Served(served) = std::mem::take(self)
        {
            *self = Standing::Relaying(Some(served.vetted), Doubts::default());
        }
        let Standing::Relaying(_, doubts) = self else { unreachable!("it has just fallen back") };
        (doubts.has_run, doubts.is_altered) = (true, doubts.is_altered || is_altered);
        doubts.shown_monotonic.take_if(|_| is_altered);
        doubts
    }

    /// For a vetting of the session as it is.
    pub fn serve(&mut self, vetted: Vetted) {
        let (has_lapsed, settings, block_time) = Default::default();
        *self = Standing::Served(Served { vetted, has_lapsed, settings, block_time });
    }

    /// For when its last vetting has been shown to hold.
    pub fn serve_again(&mut self) {
        if let Standing::Relaying(last, _) = self
            && let Some(vetted) = last.take()
        {
            self.serve(vetted);
        }
    }

    /// For a batch that PostgreSQL has answered.
    pub fn note(&mut self, finished: &Finished) {
        if let Some(served) = self.served_mut() {
            (served.settings, served.block_time) = Default::default();
        }
        if finished.is_inert {
            return;
        }
        // What a transaction has set may end with it.
        let effects = [finished.effects, finished.committed, finished.undone];
        let may_shadow =
            finished.committed.writes && self.vetting().is_some_and(Vetted::can_be_shadowed);
        let doubts = self.doubt(effects.iter().any(|it| it.alters_session || it.configures));
        doubts.may_have_loaded |= finished.effects.defines;
        doubts.must_vet |= finished.may_be_denied || may_shadow;
    }

    /// Its last vetting, unless a statement since has looked as if it changed the session.
    fn unaltered(&self) -> Option<&Vetted> {
        self.vetting().filter(|_| !self.doubts().is_altered)
    }

    /// `None` if that is not known.
    pub fn monotonic(&self) -> Option<bool> {
        self.doubts().shown_monotonic.or(self.unaltered().map(|it| it.is_monotonic))
    }

    pub fn is_monotonic(&self) -> bool {
        self.monotonic().unwrap_or(true)
    }

    pub fn may_have_timeout(&self) -> bool {
        self.unaltered().is_none_or(|it| !it.timeout.is_zero())
    }

    pub fn zone(&self) -> Option<&Zone> {
        self.vetting()?.zone.as_ref()
    }
}
