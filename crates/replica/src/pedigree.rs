//! Which history a log belongs to. No I/O.
//!
//! Raft takes entries of one index and term to be the same. That fails once a group has gone on from old disks,
//! since it then uses the same terms again. So a leader puts a random *mark* in its first entry, and a log's
//! *pedigree* lists those entries. It is kept with the state, and so outlives the log and travels with snapshots.
//!
//! Invariant: two logs that have the same [`Reign`] are the same through its first entry. A pedigree has every
//! reign of its log from its own first one on.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tributary_host::Version;

use crate::{EntryId, format};

/// How many reigns are remembered. A log that ended before them all is taken to be in the past.
const REMEMBERED: usize = 1024;

/// The entries of one leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reign {
    /// If it has no mark, this may be only the first that is known.
    first: EntryId,
    /// Zero if a release made it that drew none.
    mark: u32,
}

impl PartialEq for Reign {
    fn eq(&self, other: &Reign) -> bool {
        (self.first.term, self.mark) == (other.first.term, other.mark)
    }
}

/// A log's latest reigns, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pedigree(Vec<Reign>);

/// What a message says of its sender's log. The default is a blank one.
#[derive(Default, Serialize, Deserialize)]
pub struct Descent {
    reigns: Pedigree,
    /// Earlier reigns are left out, since the receiver is thought to have the first of these.
    is_abridged: bool,
    committed: u64,
}

/// How much of our pedigree a peer has to be shown.
#[derive(Clone, Copy, Default)]
pub enum Overlap {
    /// It has not been heard from, and may be dead. So it gets only the last reign.
    #[default]
    Unheard,
    Nothing,
    /// It has this one.
    Through(Reign),
}

impl Overlap {
    pub fn term(self) -> Option<u64> {
        match self {
            Overlap::Through(reign) => Some(reign.first.term),
            Overlap::Unheard | Overlap::Nothing => None,
        }
    }
}

/// How another log is related to ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// Raft may compare the two.
    Kin,
    /// Its end can never be committed, however late its term, since we have committed something else in that place.
    Astray,
    /// It is of another history.
    Stranger,
    /// Too much was left out to tell.
    Unknown,
}

/// The data of a leader's first entry: no commands, and then its mark.
pub fn first_entry(mark: u32) -> Bytes {
    format::encode_under(format::rules_at(Version::EARLIEST), &(0_usize, mark)).into()
}

impl Pedigree {
    /// Of a state that a release without marks has brought to this entry.
    pub fn unmarked(applied: EntryId) -> Pedigree {
        Pedigree(vec![Reign { first: applied, mark: 0 }])
    }

    /// Notes the first entry of a term, which has this data.
    pub fn begin(&mut self, first: EntryId, data: &[u8]) {
        let mark = match format::decode_under::<(usize, u32)>(data) {
            Ok((_, (0, mark))) => mark,
            _ => 0,
        };
        if self.0.len() == REMEMBERED {
            self.0.remove(0);
        }
        self.0.push(Reign { first, mark });
    }

    /// For when the entries from `index` on are replaced.
    pub fn forget_from(&mut self, index: u64) {
        while self.0.pop_if(|it| it.first.index >= index).is_some() {}
    }

    /// Whether its last reign has no mark.
    pub fn is_unmarked(&self) -> bool {
        self.0.last().is_some_and(|it| it.mark == 0)
    }

    pub fn last_term(&self) -> Option<u64> {
        self.0.last().map(|it| it.first.term)
    }

    /// For a peer, of a log that is committed through this index.
    pub fn descent(&self, overlap: Overlap, committed: u64) -> Descent {
        let skipped = match overlap {
            Overlap::Unheard => self.0.len().saturating_sub(1),
            Overlap::Nothing => 0,
            Overlap::Through(reign) => self.0.iter().rposition(|it| *it == reign).unwrap_or(0),
        };
        let reigns = Pedigree(self.0[skipped..].to_vec());
        Descent { reigns, is_abridged: skipped > 0, committed }
    }

    /// Holds another log against this one, which is committed through that index.
    pub fn compare(&self, committed: u64, other: &Descent) -> (Kinship, Overlap) {
        let theirs = &other.reigns;
        let shared = theirs.0.iter().rfind(|it| self.of_term(it.first.term) == Some(it));
        let is_reused = |it: &Reign| self.of_term(it.first.term).is_some_and(|ours| ours != it);
        let differ_at = |index| self.at(index).zip(theirs.at(index)).is_some_and(|it| it.0 != it.1);
        let kinship = if theirs.0.iter().any(is_reused) || differ_at(committed.min(other.committed))
        {
            Kinship::Stranger
        } else if shared.is_none() && other.is_abridged && !self.0.is_empty() {
            Kinship::Unknown
        } else if shared != theirs.0.last() && differ_at(committed) {
            Kinship::Astray
        } else {
            Kinship::Kin
        };
        (kinship, shared.map_or(Overlap::Nothing, |it| Overlap::Through(*it)))
    }

    /// With a peer that has our reign of this term.
    pub fn overlap_in(&self, term: u64) -> Overlap {
        self.of_term(term).map_or(Overlap::Nothing, |it| Overlap::Through(*it))
    }

    fn of_term(&self, term: u64) -> Option<&Reign> {
        self.0.binary_search_by_key(&term, |it| it.first.term).ok().map(|at| &self.0[at])
    }

    fn at(&self, index: u64) -> Option<&Reign> {
        self.0[..self.0.partition_point(|it| it.first.index <= index)].last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reign's term, first index and mark.
    fn pedigree(reigns: &[(u64, u64, u32)]) -> Pedigree {
        let mut pedigree = Pedigree::default();
        for &(term, index, mark) in reigns {
            pedigree.begin(EntryId { term, index }, &first_entry(mark));
        }
        pedigree
    }

    #[test]
    fn only_logs_that_one_history_cannot_have_are_strangers() {
        let ours = pedigree(&[(1, 1, 7), (3, 11, 8)]);
        for (reigns, committed, expected) in [
            (&[][..], 0, Kinship::Kin),
            (&[(1, 1, 7)], 10, Kinship::Kin),
            (&[(1, 1, 7), (3, 11, 8), (4, 30, 9)], 40, Kinship::Kin),
            (&[(1, 1, 7), (2, 9, 9)], 8, Kinship::Astray),
            (&[(1, 1, 7), (4, 30, 9)], 10, Kinship::Astray),
            (&[(1, 1, 7)], 11, Kinship::Stranger),
            (&[(1, 1, 7), (3, 11, 9)], 0, Kinship::Stranger),
            (&[(1, 1, 7), (4, 11, 9)], 11, Kinship::Stranger),
        ] {
            let theirs = pedigree(reigns).descent(Overlap::Nothing, committed);
            assert_eq!(ours.compare(20, &theirs).0, expected, "{reigns:?} through {committed}");
        }
    }

    #[test]
    fn an_abridged_descent_proves_nothing_without_a_reign_in_common() {
        let (ours, theirs) = (pedigree(&[(1, 1, 7)]), pedigree(&[(1, 1, 7), (2, 5, 8)]));
        let (kinship, overlap) = ours.compare(4, &theirs.descent(Overlap::Unheard, 9));
        assert_eq!(kinship, Kinship::Unknown);
        let (_, overlap) = theirs.compare(9, &ours.descent(overlap, 4));
        assert_eq!(ours.compare(4, &theirs.descent(overlap, 9)).0, Kinship::Kin);
    }

    #[test]
    fn a_state_from_before_marks_is_held_against_later_reigns() {
        let unmarked = |term, index| Pedigree::unmarked(EntryId { term, index });
        let mut ours = unmarked(1, 8);
        ours.begin(EntryId { term: 2, index: 11 }, &first_entry(7));
        for (term, index, expected) in [
            (1, 5, Kinship::Kin),
            (1, 10, Kinship::Kin),
            (1, 11, Kinship::Stranger),
            (2, 15, Kinship::Stranger),
        ] {
            let theirs = unmarked(term, index).descent(Overlap::Nothing, index);
            assert_eq!(ours.compare(20, &theirs).0, expected, "at {term}:{index}");
        }
    }

    #[test]
    fn a_first_entry_has_no_commands() {
        assert_eq!(format::decode_commands::<u8>(&first_entry(7)).unwrap().1, [0_u8; 0]);
    }
}
