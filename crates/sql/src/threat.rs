//! What a statement does that PostgreSQL may hold against a published table.
//!
//! It refuses to make one unlogged, and to update one that has no key or has a generated column in its key.
//!
//! Invariant: only the parse tree is read here. PostgreSQL's catalog says which tables the names lead to.

use pg_query::protobuf::{AlterTableType as Kind, ConstrType, DropBehavior, ObjectType};

use crate::Parsed;
use crate::ast::{self, N, pg};
use crate::parse::Syntax;

/// What is done to the thing that a [`Threat`] names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peril {
    /// The table is made unlogged, or gets another replica identity.
    Unfitted,
    /// The table is altered, which locks it against being unpublished by another session.
    Locked,
    LosesConstraint,
    LosesColumn,
    GainsGenerated,
    IndexDropped,
    /// Something is dropped together with whatever depends on it.
    Cascade,
    /// The statement cannot be read, so it names nothing and may do anything.
    Unknown,
    /// A write has been refused, so some table has lost its key already. It names nothing either.
    KeyLost,
}

/// One thing that a statement does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Threat {
    pub peril: Peril,
    /// Empty for any.
    pub schema: String,
    pub name: String,
    /// The column or the constraint.
    pub part: String,
}

impl Threat {
    /// One that names nothing.
    pub fn general(peril: Peril) -> Threat {
        let (schema, name, part) = Default::default();
        Threat { peril, schema, name, part }
    }
}

/// Those of a run of statements, under the names that things had before the first.
#[derive(Default)]
pub struct Threats {
    pub all: Vec<Threat>,
    /// Each new name, with the one that it has replaced.
    renamed: Vec<(String, String)>,
}

/// A text with more threats or renamings is not read any further.
const MOST: usize = 1000;

impl Threats {
    /// For the next statement.
    pub fn add(&mut self, parsed: &Parsed) {
        match &*parsed.syntax {
            Syntax::Postgres(N::AlterTableStmt(alter)) => self.alter(alter),
            Syntax::Postgres(N::DropStmt(drop)) => self.drop(drop),
            Syntax::Postgres(N::RenameStmt(rename)) => {
                let Some(relation) = &rename.relation else { return };
                self.push(Peril::Locked, [&relation.schemaname, &relation.relname, ""]);
                let old =
                    if rename.subname.is_empty() { &relation.relname } else { &rename.subname };
                self.renamed.push((rename.newname.clone(), old.clone()));
            }
            Syntax::Postgres(N::AlterObjectSchemaStmt(moved)) => {
                let names =
                    moved.relation.iter().map(|it| (it.relname.clone(), it.relname.clone()));
                self.renamed.extend(names);
            }
            _ => {}
        }
    }

    /// For a statement that cannot be read.
    pub fn add_unknown(&mut self) {
        self.all = vec![Threat::general(Peril::Unknown)];
    }

    fn alter(&mut self, alter: &pg::AlterTableStmt) {
        let Some(table) = &alter.relation else { return };
        let is_generated = |node: &pg::Node| matches!(&node.node, Some(N::Constraint(it)) if it.contype() == ConstrType::ConstrGenerated);
        for command in &alter.cmds {
            let Some(N::AlterTableCmd(command)) = &command.node else { continue };
            let peril =
                match (command.subtype(), command.def.as_ref().and_then(|it| it.node.as_ref())) {
                    (Kind::AtSetUnLogged | Kind::AtReplicaIdentity, _) => Peril::Unfitted,
                    (Kind::AtDropConstraint, _) => Peril::LosesConstraint,
                    (Kind::AtDropColumn, _) => Peril::LosesColumn,
                    (Kind::AtAddColumn, Some(N::ColumnDef(it)))
                        if it.constraints.iter().any(is_generated) =>
                    {
                        Peril::GainsGenerated
                    }
                    _ => Peril::Locked,
                };
            self.push(peril, [&table.schemaname, &table.relname, &command.name]);
        }
    }

    fn drop(&mut self, drop: &pg::DropStmt) {
        let peril = match (drop.remove_type(), drop.behavior()) {
            (ObjectType::ObjectIndex, _) => Peril::IndexDropped,
            (_, DropBehavior::DropCascade) => Peril::Cascade,
            _ => return,
        };
        for object in &drop.objects {
            let path = ast::names(match &object.node {
                Some(N::TypeName(ty)) => &ty.names,
                Some(N::ObjectWithArgs(routine)) => &routine.objname,
                Some(N::List(list)) => &list.items,
                _ => std::slice::from_ref(object),
            });
            match path[..] {
                [.., schema, name] => self.push(peril, [schema, name, ""]),
                [name] => self.push(peril, ["", name, ""]),
                [] => {}
            }
        }
    }

    fn push(&mut self, peril: Peril, [schema, name, part]: [&str; 3]) {
        if self.renamed.len() > MOST
            || self.all.first().is_some_and(|it| it.peril == Peril::Unknown)
        {
            return self.add_unknown();
        }
        let [names, parts] = [name, part].map(|it| self.with_earlier_names(it));
        if self.all.len() + names.len() * parts.len() > MOST {
            return self.add_unknown();
        }
        // It may have come from another.
        let schema = if names.len() > 1 { "" } else { schema };
        for name in names {
            let threat = |part: &String| Threat {
                peril,
                schema: schema.into(),
                name: name.clone(),
                part: part.clone(),
            };
            self.all.extend(parts.iter().map(threat));
        }
    }

    fn with_earlier_names(&self, name: &str) -> Vec<String> {
        let mut names = vec![name.to_owned()];
        for (new, old) in self.renamed.iter().rev() {
            names.extend(names.contains(new).then(|| old.clone()));
        }
        names
    }
}
