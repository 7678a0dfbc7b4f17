//! Hand-made histories for the rules of `--foreign-keys`.

use super::{Story, TICK, breaks};
use crate::history::{Call, Reply, Request};
use crate::model::kin::Change::{self, Add, Move, Remove};
use crate::model::kin::Kin::{self, Clan, Guest, House, Lien, Pledge, Room};
use crate::model::kin::{Deed, LASTING};
use crate::model::{NULL, Query, Shape};
use crate::report::Promise;

type Listed = (Kin, i64, i64);

/// The clan 10, with the code 1.
const CLAN: Listed = (Clan, 10, 1);
const HOUSE: Listed = (House, 20, 1);
const ROOM: Listed = (Room, 30, 20);
const GUEST: Listed = (Guest, 40, 1);

impl Story {
    fn try_deed(&mut self, kin: Kin, id: i64, change: Change, reply: Reply) -> &mut Call {
        self.call(1, Request::Deeds(vec![Deed::new(kin, id, change)]), reply)
    }

    fn deed(&mut self, kin: Kin, id: i64, change: Change) -> &mut Call {
        self.try_deed(kin, id, change, Reply::Rows(vec![vec![1]]))
    }

    fn add(&mut self, rows: &[Listed]) {
        rows.iter().for_each(|&(kin, id, link)| _ = self.deed(kin, id, Add(link)));
    }

    fn list(&mut self, query: Query, rows: &[Listed]) {
        let row = |&(kin, id, link): &Listed| vec![kin as i64, id, link];
        self.read(2, query, rows.iter().map(row).collect());
    }

    fn shows(&mut self, rows: &[Listed]) {
        let everyone = Query { shape: Shape::Everyone, key: None };
        self.list(everyone, &[rows, &[(Clan, LASTING, LASTING)]].concat());
    }

    fn ends_with(&mut self, rows: &[Listed]) {
        self.quiet();
        self.shows(rows);
    }
}

#[track_caller]
fn is_legal(legal: bool, tell: impl FnOnce(&mut Story)) {
    breaks(if legal { &[] } else { &[Promise::ForeignKeys] }, tell);
}

#[test]
fn a_read_shows_all_of_a_cascade_or_none() {
    let newest = (Lien, 50, LASTING);
    for (rows, legal) in [
        (&[CLAN, HOUSE, ROOM, GUEST][..], true),
        (&[(Guest, 40, NULL)], true),
        (&[HOUSE, ROOM, (Guest, 40, NULL)], false),
        (&[ROOM, (Guest, 40, NULL)], false),
        (&[GUEST], false),
        (&[], false),
        (&[CLAN, GUEST], false),
        (&[CLAN, HOUSE, GUEST], false),
        (&[CLAN, HOUSE, ROOM, (Guest, 40, NULL)], false),
    ] {
        for reply in [Reply::Rows(vec![vec![1]]), Reply::Unknown] {
            is_legal(legal, |story| {
                story.add(&[CLAN, HOUSE, ROOM, GUEST, newest]);
                story.try_deed(Clan, 10, Remove, reply);
                story.shows(&[rows, &[newest]].concat());
            });
        }
    }
}

#[test]
fn a_stale_read_lacks_only_the_newest_rows() {
    for (rows, legal) in [(&[][..], true), (&[CLAN, HOUSE], true), (&[CLAN, GUEST], false)] {
        is_legal(legal, |story| {
            story.add(&[CLAN, HOUSE, GUEST]);
            story.shows(rows);
        });
    }
}

#[test]
fn children_follow_a_change_of_key() {
    for (rows, legal) in [
        (&[(Clan, 10, 2), (House, 20, 2), ROOM][..], true),
        (&[(Clan, 10, 2), HOUSE, ROOM], false),
        (&[(Clan, 10, 2)], false),
        (&[CLAN, HOUSE, ROOM], false),
    ] {
        is_legal(legal, |story| {
            story.add(&[CLAN, HOUSE, ROOM]);
            story.deed(Clan, 10, Move(2));
            story.ends_with(rows);
        });
    }
}

#[test]
fn an_orphan_is_not_hidden_by_a_new_parent_with_the_same_key() {
    for (kin, legal) in [(House, false), (Guest, false), (Lien, false), (Pledge, true)] {
        is_legal(legal, |story| {
            story.add(&[CLAN, (kin, 20, 1)]);
            let deeds = vec![Deed::new(Clan, 10, Remove), Deed::new(Clan, 11, Add(1))];
            story.call(1, Request::Deeds(deeds), Reply::Rows(vec![vec![1, 1]]));
            story.ends_with(&[(Clan, 11, 1), (kin, 20, 1)]);
        });
    }
}

#[test]
fn no_action_neither_deletes_nor_changes_a_child() {
    for kin in [Lien, Pledge] {
        for (change, rows) in [
            (Remove, &[][..]),
            (Remove, &[(kin, 20, 1)]),
            (Remove, &[(kin, 20, NULL)]),
            (Move(2), &[(Clan, 10, 2), (kin, 20, 2)]),
        ] {
            is_legal(false, |story| {
                story.add(&[CLAN, (kin, 20, 1)]);
                story.deed(Clan, 10, change);
                story.ends_with(rows);
            });
        }
    }
}

#[test]
fn a_child_is_lost_only_to_a_cascade_that_may_have_followed_it() {
    for overlaps in [true, false] {
        is_legal(overlaps, |story| {
            story.add(&[CLAN]);
            story.deed(Clan, 10, Remove).span.end += if overlaps { TICK } else { 0 };
            story.add(&[HOUSE]);
            story.ends_with(&[]);
        });
    }
    for (reply, legal) in [(Reply::Lost, true), (Reply::Refused, false), (Reply::Rejected, false)] {
        is_legal(legal, |story| {
            story.add(&[CLAN, HOUSE]);
            story.try_deed(Clan, 10, Remove, reply);
            story.ends_with(&[]);
        });
    }
}

#[test]
fn a_delete_in_doubt_excuses_nothing_once_it_has_been_seen() {
    let (marker, heir) = ((Lien, 50, LASTING), (Clan, 11, 1));
    is_legal(false, |story| {
        story.add(&[CLAN, marker]);
        story.try_deed(Clan, 10, Remove, Reply::Unknown);
        story.shows(&[marker]);
        story.add(&[heir, HOUSE]);
        story.ends_with(&[marker, heir]);
    });
}

#[test]
fn a_cascade_spares_a_child_that_has_moved_away() {
    for (reply, rows, legal) in [
        (Reply::Rows(vec![vec![1]]), &[(House, 20, LASTING)][..], true),
        (Reply::Rows(vec![vec![1]]), &[], false),
        (Reply::Unknown, &[(House, 20, LASTING)], true),
        (Reply::Unknown, &[], true),
        (Reply::Refused, &[(House, 20, LASTING)], false),
    ] {
        is_legal(legal, |story| {
            story.add(&[CLAN, HOUSE]);
            story.try_deed(House, 20, Move(LASTING), reply);
            story.deed(Clan, 10, Remove);
            story.ends_with(rows);
        });
    }
}

#[test]
fn a_rejected_or_removed_child_does_not_show() {
    is_legal(false, |story| {
        story.add(&[CLAN]);
        story.try_deed(House, 20, Add(1), Reply::Rejected);
        story.shows(&[CLAN, HOUSE]);
    });
    is_legal(false, |story| {
        story.add(&[CLAN, HOUSE]);
        story.deed(House, 20, Remove);
        story.ends_with(&[CLAN, HOUSE]);
    });
}

#[test]
fn a_read_of_one_family_has_no_orphan() {
    for (rows, legal) in [(&[CLAN, HOUSE][..], true), (&[], true), (&[HOUSE], false)] {
        is_legal(legal, |story| {
            story.add(&[CLAN, HOUSE]);
            story.deed(Clan, 10, Remove);
            story.list(Shape::Family.of(1), rows);
        });
    }
}

#[test]
fn a_child_of_a_parent_that_stays_is_not_rejected() {
    for (code, legal) in [(1, true), (LASTING, false)] {
        is_legal(legal, |story| _ = story.try_deed(House, 20, Add(code), Reply::Rejected));
    }
}
