//! `tributary bench hits`: what a pure hit costs one node, against a Redis `GET` of as many bytes.
//!
//! Both are driven by their stock drivers and charged for the CPU time that they use, so a figure
//! means most when its server is close to saturated.

use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use redis::aio::MultiplexedConnection;
use serde::Serialize;
use tokio_postgres::{Client, Statement};

use super::Output;
use super::saturate::{Pressure, Throughput, Work};
use crate::client::{System, connect, connect_redis};
use crate::data::Data;
use crate::import::{Import, Part};
use crate::job::{PAGE, Query, Read};
use crate::machine::Cpus;
use crate::model::Model;
use crate::servers::{Resources, Servers};

const SCALE: f64 = 0.0002;
const MANY_KEYS: usize = 1000;
const DEPTHS: [usize; 2] = [1, 16];
const CONNECTIONS_PER_CORE: usize = 48;

#[derive(clap::Args)]
pub struct Options {
    /// The sizes of node to try. Redis gets one core, since it can use no more
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "1,2,4,8")]
    cores: Vec<NonZeroUsize>,
    /// Cores to use. The server gets the first, and the generator the rest [default: all]
    #[arg(long, value_name = "LIST")]
    cpus: Option<Cpus>,
    /// Seconds of each measurement
    #[arg(long, value_name = "SECONDS", default_value = "3")]
    duration: NonZeroU64,
    /// Servers listen from this port on
    #[arg(long, value_name = "P", default_value_t = 7600)]
    base_port: u16,
    #[command(flatten)]
    output: Output,
}

/// Keys of one query, with the number of rows and of bytes that each has.
#[derive(Clone)]
struct Hits {
    address: String,
    query: Query,
    rows: usize,
    keys: Vec<(i64, usize)>,
}

#[derive(Serialize)]
struct Case {
    server: &'static str,
    cores: usize,
    rows: usize,
    keys: usize,
    depth: usize,
    per_cpu_second: f64,
    #[serde(flatten)]
    throughput: Throughput,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let all = self.cpus.clone().map_or_else(Cpus::allowed, Ok)?;
        let model = Arc::new(Model::new(Data::new(rand::random(), SCALE)?, 0.0, 0, true)?);
        println!("server     cores  rows  keys  depth      hits/s  cores busy  hits/CPU-s  p99 ms");
        let mut cases = self.measure(&all, &model, true, 1).await?;
        for cores in &self.cores {
            cases.extend(self.measure(&all, &model, false, cores.get()).await?);
        }
        self.output.emit(&cases)?;
        let ratios = [1, PAGE].into_iter().flat_map(|rows| DEPTHS.map(|depth| (rows, depth)));
        let ratios = ratios.map(|(rows, depth)| {
            let alike = cases.iter().filter(|c| (c.rows, c.depth) == (rows, depth) && c.keys > 1);
            let rates: Vec<_> = alike.map(|case| case.per_cpu_second).collect();
            format!("{:.2}x for {rows} rows {depth} deep", rates[1] / rates[0])
        });
        println!("hits per CPU-second, against Redis: {}", ratios.collect::<Vec<_>>().join(", "));
        Ok(())
    }

    async fn measure(
        &self,
        all: &Cpus,
        model: &Arc<Model>,
        redis: bool,
        cores: usize,
    ) -> Result<Vec<Case>> {
        let generator = all.slice(cores, 4 * cores);
        let generator =
            generator.with_context(|| format!("{cores} cores leave none for the load"))?;
        let connections = CONNECTIONS_PER_CORE * cores;
        let servers = self.start(model, redis, all.slice(0, cores), connections).await?;
        let address = if redis { &servers.target.redis[0] } else { &servers.target.sql[0] };
        let mut cases = Vec::new();
        for (query, rows) in [(Query::VoteCount, 1), (Query::Feed, PAGE)] {
            for (keys, depth) in [1, MANY_KEYS].into_iter().flat_map(|k| DEPTHS.map(|d| (k, d))) {
                let hits = Hits::choose(model, address, query, rows, keys);
                let (keys, seconds) = (hits.keys.len(), self.duration.get());
                let pressure = Pressure {
                    servers: &servers,
                    generator: &generator,
                    connections,
                    depth,
                    seconds,
                };
                let (server, throughput) = match redis {
                    true => ("redis", pressure.apply(Gets::fill(hits).await?).await?),
                    false => ("tributary", pressure.apply(hits.fill().await?).await?),
                };
                ensure!(
                    throughput.hit_rate > Some(0.999),
                    "only {:?} of the reads were hits",
                    throughput.hit_rate
                );
                let per_cpu_second = throughput.per_cpu_second();
                let Throughput { per_second, server_cores_busy, p99_ms, .. } = throughput;
                println!(
                    "{server:<10} {cores:>5} {rows:>5} {keys:>5} {depth:>6} {per_second:>11.0} \
                     {server_cores_busy:>11.2} {per_cpu_second:>11.0} {p99_ms:>7.2}"
                );
                cases.push(Case { server, cores, rows, keys, depth, per_cpu_second, throughput });
            }
        }
        Ok(cases)
    }

    async fn start(
        &self,
        model: &Arc<Model>,
        redis: bool,
        cpus: Option<Cpus>,
        connections: usize,
    ) -> Result<Servers> {
        let resources = Resources {
            cache_nodes: None,
            nodes: 1,
            cpus,
            view_memory: 1 << 30,
            storage_cache: 256 << 20,
            shards: None,
            base_port: self.base_port,
            connections,
            dir: None,
            keep: false,
            secure: false,
            follow: false,
            postgres_cpus: None,
            program: None,
            redis_servers: None,
            variable: None,
            rebuild_after: None,
        };
        if redis {
            return Servers::start_redis(&resources).await;
        }
        let servers = Servers::start(System::Tributary, &resources).await?;
        let import =
            Import { part: Part::WHOLE, connections: 2, caches_first: false, is_automatic: false };
        import.run(&servers.target, model).await?;
        Ok(servers)
    }
}

impl Hits {
    fn choose(model: &Model, address: &str, query: Query, rows: usize, count: usize) -> Hits {
        let keys = (0..query.keys(&model.data)).filter_map(|index| {
            let key = query.key(&model.data, index);
            let lines = model.answer(Read { query, key });
            let bytes: u64 = lines.iter().map(|line| query.wire_size(line)).sum();
            (lines.len() == rows).then_some((key, bytes as usize))
        });
        Hits { address: address.into(), query, rows, keys: keys.take(count).collect() }
    }

    async fn fill(self) -> Result<Hits> {
        let (client, statement) = self.connect(0).await?;
        for (key, _) in &self.keys {
            client.execute(&statement, &[key]).await?;
        }
        Ok(self)
    }

    fn pick(&self) -> (i64, usize) {
        *self.keys.choose(&mut rand::rng()).expect("some keys have a full page")
    }
}

impl Work for Hits {
    type Connection = (Client, Statement);

    async fn connect(&self, _: usize) -> Result<Self::Connection> {
        let client = connect(&self.address).await?;
        let statement = client.prepare(self.query.sql()).await?;
        Ok((client, statement))
    }

    /// The driver receives the rows, and counts them without decoding.
    async fn request(&self, (client, statement): &Self::Connection) -> Result<()> {
        let rows = client.execute(statement, &[&self.pick().0]).await?;
        ensure!(rows == self.rows as u64, "a hit had {rows} rows, not {}", self.rows);
        Ok(())
    }
}

struct Gets(Hits);

impl Gets {
    async fn fill(hits: Hits) -> Result<Gets> {
        let mut connection = connect_redis(&hits.address).await?;
        for (key, bytes) in &hits.keys {
            redis::cmd("SET").arg(key).arg(vec![b'x'; *bytes]).exec_async(&mut connection).await?;
        }
        Ok(Gets(hits))
    }
}

impl Work for Gets {
    type Connection = MultiplexedConnection;

    async fn connect(&self, _: usize) -> Result<Self::Connection> {
        Ok(connect_redis(&self.0.address).await?)
    }

    async fn request(&self, connection: &Self::Connection) -> Result<()> {
        let (key, bytes) = self.0.pick();
        let value: Vec<u8> =
            redis::cmd("GET").arg(key).query_async(&mut connection.clone()).await?;
        ensure!(value.len() == bytes, "a value had {} bytes, not {bytes}", value.len());
        Ok(())
    }
}
