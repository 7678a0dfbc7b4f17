//! A small bank, with a source of every kind over its accounts.
//!
//! `accounts(id, branch, balance)` holds the money. Every write also leaves a row in
//! `marks(account, write, amount, times)` beside each account that it touches, so the tables alone
//! say which writes were applied, and how often.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tributary_epoch::{Epoch, ShardId};
use tributary_schema::*;
use tributary_shard::testing::{Setup, TestCluster, TestNode};
use tributary_shard::*;
use tributary_value::{Direction, Expr, Row, Type, Value, key, resolve, row};

pub const ACCOUNTS: TableId = TableId(1);
pub const MARKS: TableId = TableId(2);
pub const BRANCHES: i64 = 3;
pub const OPENING_BALANCE: i64 = 100;
pub const TIMEOUT: Duration = Duration::from_secs(5);

pub fn ints(values: &[i64]) -> Row {
    values.iter().copied().map(Value::Int).collect()
}

pub fn int(value: &Value) -> i64 {
    let Value::Int(int) = value else { panic!("{value:?} is no integer") };
    *int
}

pub fn whole_key(values: &[i64]) -> KeyRange {
    KeyRange::all(key::encode(&ints(values)).into())
}

fn columns(columns: &[usize]) -> Vec<Expr> {
    columns.iter().copied().map(Expr::Column).collect()
}

fn plus(column: usize, amount: i64) -> (usize, Expr) {
    let add = resolve::operator("+", Some(Type::Int8), Type::Int8).unwrap();
    (column, add.build(vec![Expr::Column(column), Expr::Const(Value::Int(amount))]))
}

fn table(id: TableId, key_length: usize, width: usize) -> Table {
    let column = |at| Column {
        name: format!("c{at}"),
        ty: Type::Int8,
        modifier: -1,
        not_null: true,
        default: None,
        missing: Value::Null,
        hidden: false,
    };
    Table {
        id,
        name: format!("t{}", id.0),
        revision: 0,
        columns: (0..width).map(column).collect(),
        key: (0..key_length).collect(),
        key_name: format!("t{}_pkey", id.0),
        checks: Vec::new(),
        uniques: Vec::new(),
        indexes: Vec::new(),
        hidden: false,
    }
}

fn sorted(column: usize, direction: Direction) -> SortKey {
    SortKey { expr: Expr::Column(column), direction }
}

/// All of a table, in order of key.
pub fn all_rows(table: TableId) -> Definition {
    let (key_length, width) = if table == ACCOUNTS { (1, 3) } else { (2, 4) };
    Definition {
        base: Input::Table { table, width },
        attachments: Vec::new(),
        filter: None,
        key: Vec::new(),
        order: (0..key_length).map(|column| sorted(column, Direction::ASCENDING)).collect(),
        columns: (0..width).map(Expr::Column).collect(),
        tally: None,
        kind: SourceKind::Table,
    }
}

/// Each branch's accounts, richest first.
pub fn ranking(kind: SourceKind) -> Definition {
    let order = vec![sorted(2, Direction::DESCENDING), sorted(0, Direction::ASCENDING)];
    Definition { key: columns(&[1]), order, kind, ..all_rows(ACCOUNTS) }
}

/// For each branch and balance, the number of accounts and the sum of their ids.
fn histogram(kind: SourceKind) -> Definition {
    let order = vec![sorted(2, Direction::ASCENDING)];
    Definition { order, columns: columns(&[1, 2]), tally: Some(columns(&[0])), ..ranking(kind) }
}

pub fn definitions() -> Vec<Definition> {
    let by_account = Definition { key: columns(&[0]), order: Vec::new(), ..all_rows(ACCOUNTS) };
    let turnover = Definition {
        key: columns(&[0]),
        order: Vec::new(),
        columns: columns(&[0]),
        tally: Some(columns(&[2])),
        kind: SourceKind::Summary,
        ..all_rows(MARKS)
    };
    let mut definitions = vec![by_account, all_rows(ACCOUNTS), turnover];
    for kind in [SourceKind::Index, SourceKind::Scattered] {
        definitions.extend([ranking(kind), histogram(kind)]);
    }
    definitions
}

pub fn with_sources(catalog: &Catalog, definitions: Vec<Definition>) -> Catalog {
    let mut catalog = catalog.clone();
    for definition in definitions {
        let id = SourceId(catalog.next_id());
        catalog.sources.insert(id, Arc::new(Source { id, definition }));
    }
    catalog
}

/// Builds the bank's writes.
#[derive(Clone)]
pub struct Bank {
    pub catalog: Arc<Catalog>,
    pub accounts: i64,
}

impl Bank {
    pub async fn open(
        setup: Setup,
        accounts: i64,
        sources: Vec<Definition>,
    ) -> (TestCluster, Bank) {
        let cluster = TestCluster::start(setup).await;
        let tables = [table(ACCOUNTS, 1, 3), table(MARKS, 2, 4)];
        let tables = tables.into_iter().map(|table| (table.id, Arc::new(table))).collect();
        let catalog = Catalog { last_id: 2, tables, ..Catalog::default() };
        let bank =
            Bank { catalog: cluster.define(with_sources(&catalog, sources)).await, accounts };
        let opening = (0..accounts).map(|id| bank.open_account(id)).collect();
        let epoch = bank.commit(&cluster.node(0).await, opening).await;
        cluster.node(0).await.cluster.wait_settled(epoch).await;
        (cluster, bank)
    }

    pub fn source(&self, definition: &Definition) -> Arc<Source> {
        self.catalog.sources.values().find(|it| it.definition == *definition).unwrap().clone()
    }

    pub fn op(&self, table: TableId, verb: Verb) -> Op {
        Op::new(&self.catalog.tables[&table], verb)
    }

    pub fn open_account(&self, id: i64) -> Op {
        let row = ints(&[id, id % BRANCHES, OPENING_BALANCE]);
        self.op(ACCOUNTS, Verb::Insert { row, on_duplicate: OnDuplicate::Fail })
    }

    pub fn update(&self, account: i64, set: (usize, Expr)) -> Op {
        self.op(ACCOUNTS, Verb::Update { key: ints(&[account]), filter: None, set: vec![set] })
    }

    pub fn deposit(&self, account: i64, amount: i64) -> Op {
        self.update(account, plus(2, amount))
    }

    fn mark(&self, account: i64, write: i64, amount: i64) -> Op {
        let again = Upsert { set: vec![plus(3, 1)], condition: None };
        let row = ints(&[account, write, amount, 1]);
        self.op(MARKS, Verb::Insert { row, on_duplicate: OnDuplicate::Update(Box::new(again)) })
    }

    pub fn transfer(&self, write: i64, from: i64, to: i64, amount: i64) -> Vec<Op> {
        let legs = [(from, -amount), (to, amount)].into_iter();
        legs.flat_map(|(id, sum)| [self.deposit(id, sum), self.mark(id, write, sum)]).collect()
    }

    pub fn relocate(&self, write: i64, account: i64, branch: i64) -> Vec<Op> {
        vec![
            self.update(account, (1, Expr::Const(Value::Int(branch)))),
            self.mark(account, write, 0),
        ]
    }

    pub async fn write(&self, node: &TestNode, ops: Vec<Op>) -> Written {
        node.shards.write(&self.catalog, ops, Instant::now() + TIMEOUT).await
    }

    /// For a write that has to succeed. Returns the epoch at which it is visible.
    pub async fn commit(&self, node: &TestNode, ops: Vec<Op>) -> Epoch {
        let written = self.write(node, ops).await;
        written.result.unwrap();
        node.shards.visible(written.commit.unwrap()).await
    }

    /// The accounts that live on a shard.
    pub fn accounts_on(&self, node: &TestNode, shard: ShardId) -> Vec<i64> {
        (0..self.accounts).filter(|id| home(node, *id) == shard).collect()
    }
}

pub fn home(node: &TestNode, key: i64) -> ShardId {
    node.cluster.membership().shard_of(key::shard_hash(&Value::Int(key)))
}

/// The number of the node that leads a shard.
pub fn leader(node: &TestNode, shard: ShardId) -> usize {
    let membership = node.cluster.membership();
    let leader = membership.shard(shard).unwrap().replication.leader.unwrap();
    (0..).find(|it| Some(&TestCluster::address(*it)) == membership.address(leader)).unwrap()
}

pub async fn scan(node: &TestNode, table: TableId, epoch: Epoch) -> Result<Vec<Row>, ReadError> {
    let (mut scan, mut rows) = (node.shards.scan(Arc::new(all_rows(table)), epoch), Vec::new());
    while let Some(page) = scan.next_page().await? {
        rows.extend(page.iter().map(|encoded| row::decode(encoded).unwrap()));
    }
    rows.sort();
    Ok(rows)
}
