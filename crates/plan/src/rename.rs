//! Gives a query's variables new numbers.
//!
//! Several rules copy a relation into more than one subquery, variables and all. That is harmless
//! while each copy stays enclosed, so a rule that takes a subquery's relations out renames them first.

use std::collections::BTreeMap;

use tributary_schema::SortKey;
use tributary_value::Expr;

use crate::logic::*;

/// The new number of each variable that a query defines.
struct Renaming(BTreeMap<Var, Var>);

/// `query` with fresh variables for all that it defines.
pub fn renamed(names: &mut Names, mut query: Ranked) -> Ranked {
    let old: Vars = query.select.block.items.iter().flat_map(|it| it.relation.defines()).collect();
    let new = names.fresh(old.len());
    Renaming(old.into_iter().zip(new).collect()).ranked(&mut query);
    query
}

impl Renaming {
    fn var(&self, var: Var) -> Var {
        self.0.get(&var).copied().unwrap_or(var)
    }

    fn vars<'a>(&self, vars: impl IntoIterator<Item = &'a mut Var>) {
        vars.into_iter().for_each(|var| *var = self.var(*var));
    }

    fn exprs<'a>(&self, exprs: impl IntoIterator<Item = &'a mut Expr>) {
        for expr in exprs {
            *expr = std::mem::replace(expr, Expr::NULL).map_columns(|var| self.var(var));
        }
    }

    fn order(&self, order: &mut [SortKey]) {
        self.exprs(order.iter_mut().map(|key| &mut key.expr));
    }

    fn ranked(&self, ranked: &mut Ranked) {
        self.select(&mut ranked.select);
        self.order(&mut ranked.ranking.order);
        self.order(&mut ranked.ties);
        self.exprs(ranked.ranking.limit.iter_mut().chain(&mut ranked.ranking.offset));
    }

    fn select(&self, Select { block, columns }: &mut Select) {
        self.exprs(columns.iter_mut().chain(&mut block.conditions));
        for Item { relation, on, .. } in &mut block.items {
            self.exprs(on);
            match relation {
                Relation::Stored(Stored { base, attachments, conditions }) => {
                    self.exprs(conditions);
                    attachments.iter_mut().for_each(|attached| self.base(&mut attached.base));
                    self.base(base);
                }
                Relation::Derived { vars, form } => {
                    self.vars(vars);
                    self.form(form);
                }
            }
        }
    }

    fn base(
        &self,
        Base { vars, key, uniques, spreads, texts, spelled, fitted, scales, .. }: &mut Base,
    ) {
        self.vars(vars.iter_mut().chain(key).chain(uniques.iter_mut().flatten()));
        *spelled = spelled.iter().map(|var| self.var(*var)).collect();
        *fitted = fitted.iter().map(|var| self.var(*var)).collect();
        *spreads = spreads.iter().map(|(var, spread)| (self.var(*var), *spread)).collect();
        *texts = texts.iter().map(|var| self.var(*var)).collect();
        *scales = scales.iter().map(|(var, scale)| (self.var(*var), *scale)).collect();
    }

    fn form(&self, form: &mut Form) {
        match form {
            Form::Values(rows) => self.exprs(rows.iter_mut().flatten()),
            Form::Unnest { array, .. } => self.exprs([array]),
            Form::Union(branches) => branches.iter_mut().for_each(|branch| self.select(branch)),
            Form::Aggregate { input, aggregates } => {
                self.select(input);
                for aggregate in aggregates {
                    self.exprs(aggregate.filter.iter_mut().chain([&mut aggregate.argument]));
                    self.order(&mut aggregate.order);
                }
            }
            Form::First { input, order, .. } => {
                self.select(input);
                self.order(order);
            }
            Form::Top(top) => self.ranked(top),
            Form::Over(it) => {
                self.ranked(&mut it.input);
                self.exprs(it.over.expressions_mut());
                self.exprs(it.cut.iter_mut().map(|cut| &mut cut.most));
            }
            Form::Recursive(it) => {
                it.terms.iter_mut().for_each(|term| self.select(term));
                self.vars(&mut it.working);
            }
        }
    }
}
