//! A seed's whole story, written down before anything runs so that it can be replayed and cut down.
//!
//! Caches come in waves. Each query is read uncached, gets a cache, and then has the same few keys
//! read after each round of writes, so that most reads are of results that were maintained.

use std::fmt;

use crate::dice::{CLOCK_SEEDS, Dice, TIME_SEEDS};
use crate::queries::{Generator, Relation};
use crate::tables::Table;

const WAVES: usize = 4;
const QUERIES_PER_WAVE: usize = 10;
pub const QUERIES: usize = WAVES * QUERIES_PER_WAVE;
const ROUNDS: usize = 6;
const KEYS: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Both systems run it.
    Change,
    /// Only Tributary runs it, and it must succeed.
    Manage,
    /// Both run it, and it must fail with one code.
    Fail,
    /// Only Tributary runs it, and it must get `0A000`.
    Refused,
    /// An `EXPLAIN`, which must say that a cache serves the query.
    Explain,
    Read {
        is_ordered: bool,
    },
}

#[derive(Clone)]
pub struct Step {
    pub role: Role,
    pub sql: String,
    pub args: Vec<Option<String>>,
    pub is_binary: bool,
    pub node: usize,
    /// The query that it is about.
    pub query: Option<usize>,
    /// When it is run, and what its `now()` then has to be, in microseconds since 1970.
    pub now: Option<[i64; 2]>,
}

#[derive(Clone)]
pub struct Script {
    pub seed: u64,
    pub nodes: usize,
    pub cache_memory: usize,
    pub steps: Vec<Step>,
}

struct Author {
    dice: Dice,
    script: Script,
    tables: Vec<Table>,
    views: Vec<Relation>,
}

/// A query, as its reads.
type Reads = Vec<Step>;

impl Script {
    pub fn generate(seed: u64) -> Script {
        let mut dice = Dice::new(seed);
        dice.spread =
            dice.pick(if dice.has_orm_reads { &[4, 7, 12, 24] } else { &[4, 4, 5, 7, 12] });
        dice.has_full_joins = dice.percent(30);
        let nodes = dice.pick(&[1, 1, 3]);
        let cache_memory = dice.pick(&[64 << 20, 64 << 20, 64 << 20, 100_000, 20_000]);
        let script = Script { seed, nodes, cache_memory, steps: Vec::new() };
        if (CLOCK_SEEDS..TIME_SEEDS).contains(&seed) {
            return crate::clocks::generate(dice, script);
        }
        let mut author = Author { dice, script, tables: Vec::new(), views: Vec::new() };
        author.define();
        let mut cached = Vec::new();
        for wave in 0..WAVES {
            author.wave(wave, &mut cached);
        }
        author.script
    }

    pub fn push(&mut self, dice: &mut Dice, role: Role, sql: String, query: Option<usize>) {
        let (node, args) = (dice.below(self.nodes), Vec::new());
        self.steps.push(Step { role, sql, args, is_binary: false, node, query, now: None });
    }
}

impl Author {
    fn push(&mut self, role: Role, sql: String, query: Option<usize>) {
        self.script.push(&mut self.dice, role, sql, query);
    }

    fn generator(&mut self) -> Generator<'_> {
        let tables = self.tables.iter().chain(&self.tables).map(Relation::table);
        let named = tables.chain(self.views.iter().cloned()).collect();
        let allowance = if self.dice.spread > 5 { 2 } else { 4 };
        Generator::new(&mut self.dice, named, allowance)
    }

    fn define(&mut self) {
        for name in ["a", "b", "c"] {
            let (table, sql) = Table::create(&mut self.dice, name.into());
            self.tables.push(table);
            self.push(Role::Change, sql, None);
        }
        let view = self.generator().view();
        self.views.push(Relation::of("v".into(), &view));
        self.push(Role::Change, format!("CREATE VIEW v AS {}", view.sql), None);
    }

    fn wave(&mut self, wave: usize, cached: &mut Vec<Reads>) {
        let queries = wave * QUERIES_PER_WAVE..(wave + 1) * QUERIES_PER_WAVE;
        for query in queries {
            let reads = self.reads(query);
            self.script.steps.push(reads[0].clone());
            self.push(
                Role::Manage,
                format!("CREATE CACHE q{query} AS {}", reads[0].sql),
                Some(query),
            );
            cached.push(reads);
        }
        for round in 0..ROUNDS {
            self.script.steps.extend(cached.iter().flatten().cloned());
            if round == 0 {
                self.load();
            }
            self.disturb(cached);
        }
        self.script.steps.extend(cached.iter().flatten().cloned());
        let kept = cached.swap_remove(self.dice.below(cached.len()));
        for reads in std::mem::replace(cached, vec![kept]) {
            self.push(Role::Explain, format!("EXPLAIN {}", reads[0].sql), reads[0].query);
            self.manage("DROP", &reads);
            self.script.steps.extend(reads.last().cloned());
        }
    }

    fn reads(&mut self, query: usize) -> Reads {
        let (select, params) = self.generator().statement();
        // Without its first alias, a column's name is the system's to choose.
        let is_plain =
            select.sql.starts_with("SELECT") && select.sql.matches("SELECT").count() == 1;
        let sql = if is_plain { select.sql.replacen(" AS c0", "", 1) } else { select.sql };
        let mut reads: Reads = Vec::new();
        for _ in 0..KEYS {
            let args: Vec<_> = params.iter().map(|param| param.value(&mut self.dice)).collect();
            if reads.iter().all(|read| read.args != args) {
                let role = Role::Read { is_ordered: select.is_ordered };
                let (is_binary, node) = (self.dice.percent(50), self.dice.below(self.script.nodes));
                let (sql, query) = (sql.clone(), Some(query));
                reads.push(Step { role, sql, args, is_binary, node, query, now: None });
            }
        }
        reads
    }

    fn load(&mut self) {
        for table in self.tables.clone() {
            let rows = self.dice.spread * self.dice.spread * 3 / 4 + self.dice.below(8);
            let sql = table.insert(&mut self.dice, rows, "ON CONFLICT DO NOTHING");
            self.push(Role::Change, sql, None);
        }
    }

    fn disturb(&mut self, cached: &[Reads]) {
        for _ in 0..2 + self.dice.below(5) {
            let statements = self.dice.pick(&[1, 1, 1, 3]);
            let write = |_| self.dice.pick(&self.tables).write(&mut self.dice);
            let mut writes: Vec<_> = (0..statements).map(write).collect();
            writes.dedup();
            self.push(Role::Change, writes.join("; "), None);
        }
        if self.dice.percent(15) {
            let table = self.dice.below(self.tables.len());
            let sql = self.tables[table].alter(&mut self.dice);
            self.push(Role::Change, sql, None);
        }
        if self.dice.percent(50) {
            let reads = self.dice.pick(cached);
            self.manage("EVICT", &reads);
        }
    }

    fn manage(&mut self, verb: &str, reads: &Reads) {
        let query = reads[0].query.expect("a read is of a query");
        self.push(Role::Manage, format!("{verb} CACHE q{query}"), Some(query));
    }
}

impl fmt::Display for Script {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Script { seed, nodes, cache_memory, steps } = self;
        writeln!(f, "-- seed {seed}: {nodes} node(s), {cache_memory} bytes of cache")?;
        for Step { sql, args, is_binary, node, .. } in steps {
            let args: Vec<_> = args.iter().map(|arg| arg.as_deref().unwrap_or("NULL")).collect();
            let format = if *is_binary { ", binary" } else { "" };
            writeln!(f, "{sql}; -- node {node}{format} {args:?}")?;
        }
        Ok(())
    }
}
