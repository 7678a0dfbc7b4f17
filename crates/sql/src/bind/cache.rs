//! `CREATE CACHE`, and the statements that name its keys.

use std::collections::{BTreeMap, BTreeSet};

use tributary_schema::{CacheId, Catalog, Query};
use tributary_value::{AmbientCall, Comparison, Expr, Function, SqlResult, Type};

use super::{Binder, assume_default_path, bind};
use crate::ast::{N, Node};
use crate::build;
use crate::error::{bail, error, unsupported};
use crate::{Parsed, Statement, Watch};

pub(super) fn create(
    name: &str,
    if_not_exists: bool,
    tick: Option<i64>,
    select: &Parsed,
    catalog: &Catalog,
) -> SqlResult<Statement> {
    let Statement::Select { mut query, locks: false, .. } = bind(select, catalog, &[])? else {
        return unsupported("FOR UPDATE in a cached query");
    };
    query.rel.each_expression_mut(0, &mut |expr, _| assume_default_path(expr));
    if query.rel.calls(|call| call != AmbientCall::Now) {
        let error = error!(
            NOT_SUPPORTED,
            "a function such as random() or clock_timestamp() in a cached query is not supported"
        );
        return Err(error.with_hint(
            "Its result would change without any write. Pass the value as a parameter.",
        ));
    }
    gather_lists(&mut query);
    crate::set_clock_tick(&mut query, tick);
    Ok(Statement::CreateCache {
        name: name.to_owned(),
        sql: select.text().to_owned(),
        query,
        if_not_exists,
    })
}

/// The parameters of `x IN ($1, $2)`, if `expr` is such a list.
fn listed_params(expr: &Expr) -> Option<Vec<usize>> {
    let Expr::Any(Comparison::Eq, _, list) = expr else { return None };
    let Expr::Array(items) = &**list else { return None };
    items
        .iter()
        .map(|item| if let Expr::Param(index) = item { Some(*index) } else { None })
        .collect()
}

/// Turns each `IN` list of parameters that are used nowhere else into one array, so that the cache
/// serves lists of any length.
fn gather_lists(query: &mut Query) {
    let mut uses = vec![0; query.params.len()];
    let mut lists: BTreeMap<Vec<usize>, usize> = BTreeMap::new();
    query.rel.each_expression(0, &mut |expr, _| {
        expr.visit(&mut |node| match (node, listed_params(node)) {
            (Expr::Param(index), _) => uses[*index] += 1,
            (_, Some(list)) => *lists.entry(list).or_default() += 1,
            _ => {}
        });
    });
    lists.retain(|list, count| list.iter().all(|index| uses[*index] == *count));
    let mut absorbed = BTreeSet::<usize>::new();
    let mut types = query.params.clone();
    lists.retain(|list, _| {
        let Some(array) = types[list[0]].array() else { return false };
        types[list[0]] = array;
        absorbed.extend(&list[1..]);
        true
    });
    let kept: Vec<usize> = (0..types.len()).filter(|index| !absorbed.contains(index)).collect();
    query.params = kept.iter().map(|index| types[*index]).collect();
    query.rel.each_expression_mut(0, &mut |expr, _| {
        expr.visit_mut(&mut |node| {
            let gathered = listed_params(node).filter(|list| lists.contains_key(list));
            if let (Some(list), Expr::Any(_, _, array)) = (gathered, node) {
                **array = Expr::Param(list[0]);
            }
        });
        expr.visit_mut(&mut |node| {
            if let Expr::Param(index) = node {
                *index = kept.partition_point(|earlier| earlier < index);
            }
        });
    });
}

impl Binder<'_> {
    pub(super) fn evict(&mut self, name: &str, nodes: &[Node]) -> SqlResult<Statement> {
        let (cache, arguments) = self.cache_key(name, nodes, true, "EVICT CACHE")?;
        Ok(Statement::EvictCache { cache, arguments })
    }

    pub(super) fn watch(
        &mut self,
        is_on: bool,
        name: &str,
        nodes: &[Node],
    ) -> SqlResult<Statement> {
        let construct = if is_on { "WATCH CACHE" } else { "UNWATCH CACHE" };
        let (cache, arguments) = self.cache_key(name, nodes, !is_on, construct)?;
        let is_ambient = |it: &Expr| matches!(it, Expr::Call(Function::Ambient(_), _));
        if arguments.iter().flatten().any(|argument| argument.contains(&is_ambient)) {
            return unsupported(format!("a function such as now() in {construct}"));
        }
        Ok(Statement::Watch(Watch { is_on, cache, arguments, params: self.param_types()? }))
    }

    /// A cache and its arguments. There are none if the statement `may_name_all` its keys, and does.
    fn cache_key(
        &mut self,
        name: &str,
        nodes: &[Node],
        may_name_all: bool,
        construct: &'static str,
    ) -> SqlResult<(CacheId, Option<Vec<Expr>>)> {
        let Some(cache) = self.catalog.cache_named(name) else {
            bail!(UNDEFINED_OBJECT, "cache \"{name}\" does not exist");
        };
        let params = &cache.query.params;
        if nodes.is_empty() && may_name_all {
            return Ok((cache.id, None));
        }
        if nodes.len() != params.len() {
            bail!(
                SYNTAX_ERROR,
                "cache \"{name}\" takes {} arguments, not {}",
                params.len(),
                nodes.len()
            );
        }
        let arguments =
            nodes.iter().zip(params).map(|(it, ty)| self.key_argument(it, *ty, construct));
        Ok((cache.id, Some(arguments.collect::<SqlResult<_>>()?)))
    }

    /// Where the cache has an `IN` list, one value stands for a list of one.
    fn key_argument(&mut self, node: &Node, ty: Type, construct: &'static str) -> SqlResult<Expr> {
        match (self.constant(node, ty, construct), ty.element(), &node.node) {
            (Err(_), Some(element), Some(N::AConst(_) | N::TypeCast(_))) => {
                Ok(build::array(vec![self.constant(node, element, construct)?]))
            }
            (bound, ..) => bound,
        }
    }
}
