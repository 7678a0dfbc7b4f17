//! Window functions that need only the first rows of a partition: the top few of each group, and a page of a ranked list.
//!
//! Invariant: rows are left out only from the end of a partition, and only if every call looks back, so no value changes.

use tributary_schema::{Cut, Ranking, SortKey, WindowCall, WindowFunction as F};
use tributary_value::{Comparison, Expr, Function};

use crate::logic::*;
use crate::split::rows_needed;
use crate::stages::int;
use crate::ties::break_ties;

impl Partitioned {
    fn only_looks_back(&self) -> bool {
        self.over.calls.iter().all(WindowCall::only_looks_back)
    }

    /// Takes a `condition` on its `vars` for its cut, if that bounds a row number or a rank.
    pub fn note_cut(&mut self, vars: &[Var], condition: &Expr) {
        use Comparison::{Eq, Le, Lt};
        let Some((Eq | Le | Lt, Expr::Column(var), most)) =
            bound(condition, &vars.iter().copied().collect())
        else {
            return;
        };
        let call = vars.iter().zip(&self.over.calls).position(|(own, call)| {
            own == var && matches!(call.function, F::RowNumber | F::Rank | F::DenseRank)
        });
        if let Some(call) = call.filter(|_| self.cut.is_none() && self.only_looks_back()) {
            self.cut = Some(Cut { call, most: most.clone() });
        }
    }

    /// Its input. Where the cut is of a row number, and the partitions are named, that is a `LIMIT` for each of them.
    pub fn rows_to_read(self, names: &mut Names) -> Select {
        let Self { mut input, over, cut } = self;
        let own = input.select.block.vars();
        let conditions = &mut input.select.block.conditions;
        let naming = |key: &Expr| {
            let is_fixed = |it: &Expr| binding(it, &own).is_some_and(|it| it.0 == key);
            let is_listed = |it: &Expr| listed(it, &own) == Some(key);
            conditions.iter().position(is_fixed).or_else(|| conditions.iter().position(is_listed))
        };
        let naming: Option<Vec<usize>> = over.partition.iter().map(naming).collect();
        let cut =
            cut.filter(|it| over.calls[it.call].function == F::RowNumber && it.most.is_total());
        let Some((naming, Cut { most, .. })) = naming.zip(cut) else { return input.select };
        let mut lists = Block::default();
        for at in naming {
            if let Expr::Any(_, key, array) = conditions[at].clone() {
                let (vars, form) = (names.fresh(1), Form::Unnest { array: *array, distinct: true });
                conditions[at] = equal(*key, Expr::Column(vars[0]));
                lists.items.push(Item::inner(Relation::Derived { vars, form }));
            }
        }
        input.ranking.limit = Some(Expr::Call(Function::Greatest, vec![most, int(0)]).fold());
        let vars = names.fresh(input.select.columns.len());
        let columns = columns_of(&vars);
        lists.items.push(Item::inner(Relation::Derived { vars, form: Form::Top(input) }));
        Select { block: lists, columns }
    }
}

/// If the block is one partition, and is limited in that partition's order, then so is the partition.
pub fn limit_partition(block: &mut Block, Limited { ranking, ties }: Limited, names: &mut Names) {
    let ([first, others @ ..], []) = (&mut block.items[..], &block.conditions[..]) else { return };
    let is_alone = first.is_inner() && others.iter().all(Item::changes_no_rows);
    let Relation::Derived { vars, form: Form::Over(it) } = &mut first.relation else { return };
    let wanted = [&ranking.order[..], ties].concat();
    let Some(order) = order_of_input(it, vars, &wanted).filter(|_| is_alone) else { return };
    // The limit's rows have the variables of the input's own, so the calls read them as they did.
    let vars = Vec::from_iter(it.input.select.block.vars());
    let block = std::mem::take(&mut it.input.select.block);
    let ranking = Ranking { order, limit: rows_needed(ranking), offset: None };
    let mut top = Ranked::new(Select { block, columns: columns_of(&vars) }, ranking);
    break_ties(names, &mut top);
    it.input.select.block = Block::of(Relation::Derived { vars, form: Form::Top(top) });
}

/// The order of the input that gives the output in the complete order `wanted`, if the calls need no later rows of it.
fn order_of_input(it: &Partitioned, vars: &[Var], wanted: &[SortKey]) -> Option<Vec<SortKey>> {
    let (Partitioned { input, over, .. }, own) = (it, it.input.select.block.vars());
    let bindings = input.select.block.conditions.iter().filter_map(|it| binding(it, &own));
    let fixed = Vec::from_iter(bindings.map(|(inside, _)| inside));
    let varying = |keys: &[SortKey]| {
        let mut kept: Vec<SortKey> = Vec::new();
        for key in keys.iter().filter(|key| !fixed.contains(&&key.expr)) {
            if kept.iter().all(|it| it.expr != key.expr) {
                kept.push(key.clone());
            }
        }
        kept
    };
    let (calls, columns) = vars.split_at(over.calls.len());
    let mut order = Vec::new();
    for key in wanted {
        let call = calls.iter().position(|var| key.expr == Expr::Column(*var));
        match call.map(|at| (&over.calls[at].function, key.direction.descending)) {
            Some((F::RowNumber, false)) => order.extend(input.whole_order()),
            Some((F::Rank | F::DenseRank, false)) => order.extend(over.order.clone()),
            _ if !is_over(&key.expr, &columns.iter().copied().collect()) => return None,
            _ => order.push(SortKey {
                expr: substitute(&key.expr, columns, &input.select.columns),
                ..*key
            }),
        }
    }
    let ignores_ties = over.calls.iter().all(|it| matches!(it.function, F::Rank | F::DenseRank));
    let (order, least) =
        (varying(&order), if ignores_ties { over.order.clone() } else { input.whole_order() });
    let is_sound = it.only_looks_back()
        && over.partition.iter().all(|key| fixed.contains(&key))
        && order.starts_with(&varying(&least))
        && sorted_by(&order).all(is_manageable);
    is_sound.then_some(order)
}
