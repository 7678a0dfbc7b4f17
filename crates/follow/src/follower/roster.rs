//! Telling the coming and going of roles and schemas from a change to one.
//!
//! A kept result is of one role and one search path, by name. A role or a schema that is new has no result yet, and
//! one that has gone can be in no session's state. So neither ends any, until an oid or a name that has been seen comes to
//! mean something else.
//!
//! Invariant: while the watchlist's `meanings` stay the same, each oid and name has had one description only.

use std::collections::BTreeMap;

use crate::watchlist::Sightings;

/// Beyond so many that have gone, it starts afresh.
const MOST_GONE: usize = 100_000;

#[derive(Default)]
pub struct Roster {
    meanings: String,
    /// The stamp of all else, and each description, since those were given out.
    rest: String,
    seen: BTreeMap<String, String>,
}

impl Roster {
    /// Puts the watchlist's meanings in the place of a survey's own. If those are new, they are called `unused`.
    pub fn judge(&mut self, survey: &mut Sightings, unused: String) {
        let now = std::mem::take(&mut survey.roster);
        let is_as_seen = |(key, it)| self.seen.get(key).is_none_or(|seen| seen == it);
        if survey.meanings == self.rest
            && now.iter().all(is_as_seen)
            && self.seen.len() < now.len() + MOST_GONE
        {
            self.seen.extend(now);
        } else {
            *self = Roster { meanings: unused, rest: survey.meanings.clone(), seen: now };
        }
        survey.meanings = self.meanings.clone();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_description_of_a_known_name_changes_the_meanings() {
        let (mut roster, mut count) = (Roster::default(), 0);
        let mut judge = |rest: &str, all: &[(&str, &str)]| {
            let roster_now = all.iter().map(|it| (it.0.into(), it.1.into())).collect();
            let mut survey =
                Sightings { meanings: rest.into(), roster: roster_now, ..Default::default() };
            count += 1;
            roster.judge(&mut survey, count.to_string());
            survey.meanings
        };
        assert_eq!(judge("f", &[("a", "1")]), "1");
        assert_eq!(judge("f", &[("a", "1"), ("b", "2")]), "1");
        assert_eq!(judge("f", &[("a", "1")]), "1");
        assert_eq!(judge("f", &[("a", "1"), ("b", "3")]), "4");
        assert_eq!(judge("f", &[("a", "1 super"), ("b", "3")]), "5");
        assert_eq!(judge("g", &[("a", "1 super"), ("b", "3")]), "6");
    }
}
