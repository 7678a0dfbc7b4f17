//! Between the catalog's declarations, foreign keys among them, and a backup's.

use tributary_schema::{self as schema, TableId, Timing};

use super::{Declaration, Reaction, Rules};

impl Declaration {
    pub(super) fn of(declaration: schema::Declaration) -> Self {
        let schema::Declaration { table, name, columns, references } = declaration;
        let references = references.map(|it| (it.parent.0, it.columns, Rules::of(it.rules)));
        Self { table: table.0, name, columns, references }
    }

    pub(super) fn restored(self) -> schema::Declaration {
        let Self { table, name, columns, references } = self;
        let references = references.map(|(parent, columns, rules)| schema::Reference {
            parent: TableId(parent),
            columns,
            rules: rules.restored(),
        });
        schema::Declaration { table: TableId(table), name, columns, references }
    }
}

impl Rules {
    fn of(rules: schema::Rules) -> Self {
        let reaction = |reaction| match reaction {
            schema::Reaction::NoAction => Reaction::NoAction,
            schema::Reaction::Restrict => Reaction::Restrict,
            schema::Reaction::Cascade => Reaction::Cascade,
            schema::Reaction::SetNull => Reaction::SetNull,
            schema::Reaction::SetDefault => Reaction::SetDefault,
        };
        Self {
            on_delete: reaction(rules.on_delete),
            on_update: reaction(rules.on_update),
            set_on_delete: rules.set_on_delete,
            is_match_full: rules.is_match_full,
            is_deferrable: rules.timing != Timing::NotDeferrable,
            is_deferred: rules.timing == Timing::Deferred,
            binds_children: rules.binds_children,
            binds_parents: rules.binds_parents,
        }
    }

    fn restored(self) -> schema::Rules {
        let reaction = |reaction| match reaction {
            Reaction::NoAction => schema::Reaction::NoAction,
            Reaction::Restrict => schema::Reaction::Restrict,
            Reaction::Cascade => schema::Reaction::Cascade,
            Reaction::SetNull => schema::Reaction::SetNull,
            Reaction::SetDefault => schema::Reaction::SetDefault,
        };
        schema::Rules {
            on_delete: reaction(self.on_delete),
            on_update: reaction(self.on_update),
            set_on_delete: self.set_on_delete,
            is_match_full: self.is_match_full,
            timing: match (self.is_deferrable, self.is_deferred) {
                (false, _) => Timing::NotDeferrable,
                (true, false) => Timing::Immediate,
                (true, true) => Timing::Deferred,
            },
            binds_children: self.binds_children,
            binds_parents: self.binds_parents,
        }
    }
}
