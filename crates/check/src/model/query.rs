//! The queries that clients read: each one's SQL, beside its answer worked out the slow way.

use serde::{Deserialize, Serialize};

use super::archive::FIRST_BALLAST;
use super::kin::{CODES, listing};
use super::traps::Bag;
use super::{
    ACCOUNTS, CELEBRITIES, FOUNDERS, NULL, PAGES, Record, Row, TOPICS, Table, World, world_of,
};

const LIMIT: usize = 8;
const VOTES_OF_T: &str = "FROM forum_votes v WHERE v.thread_id = t.id";

fn listed(ids: &str) -> String {
    format!("id, balance, moves FROM accounts WHERE id IN ({ids})")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Shape {
    VoteCount,
    Profile,
    CommentPage,
    TopThreads,
    FrontPage,
    Feed,
    /// A feed that has very many keys, all with the same answer.
    Inbox,
    Names,
    /// Cached only now and then, and by an index of its own, so that it is always being backfilled.
    CommentsBy,
    Counter,
    BankTotal,
    Balances,
    Page,
    Handles,
    /// How many rows one `COPY` has loaded.
    Delivery,
    /// The same, for all that have loaded any.
    Deliveries,
    /// Every account and transfer, at one moment.
    Ledger,
    Dump(Table),
    Bulk,
    /// The marks of the table that is migrated, how many rows have each, and how many are garbled.
    Scrolls,
    /// All of its ids.
    Roll,
    /// The marks of the table that is truncated, and how many rows have each.
    Heap,
    /// The same two tables, looked up key by key, as mirrors serve them.
    PeggedScrolls,
    PeggedHeap,
    /// Votes with their threads: an inner join that nearly always finds its row, but not always.
    Ballots,
    /// Threads, each with the first row of its votes in three ways.
    Digest,
    /// Threads that have a vote.
    Voted,
    /// Follows in the order of a joined table, which can be read starting from either.
    Idols,
    /// The newest of a user's threads and comments together.
    Activity,
    /// The balances again, asked for as a list of keys that are cached one by one.
    Listed,
    /// How many rows a bag has, and by how many that is out.
    Bag(Bag),
    /// All of its ids.
    Contents(Bag),
    /// The total of a cart, whose wares' table and column keep trading names with others.
    Cart,
    /// What a debtor's teams have paid. It is the same for all debtors.
    Owed,
    /// Every row of the tables that have foreign keys.
    Everyone,
    /// Those of them that are under one code.
    Family,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Query {
    pub shape: Shape,
    pub key: Option<i64>,
}

impl Shape {
    pub const FORUM: [Shape; 9] = [
        Self::VoteCount,
        Self::Profile,
        Self::CommentPage,
        Self::TopThreads,
        Self::FrontPage,
        Self::Feed,
        Self::Inbox,
        Self::Names,
        Self::CommentsBy,
    ];

    /// The forum queries that `--joins` adds.
    pub const JOINED: [Shape; 5] =
        [Self::Ballots, Self::Digest, Self::Voted, Self::Idols, Self::Activity];

    pub fn cacheable() -> impl Iterator<Item = Shape> {
        let contended = [Self::Counter, Self::BankTotal, Self::Balances, Self::Handles];
        Self::FORUM.into_iter().chain(contended).chain([Self::Page, Self::Delivery])
    }

    pub fn cache_name(self) -> String {
        format!("{self:?}_cache").to_lowercase()
    }

    pub fn create_cache(self) -> String {
        let body = if self == Self::Listed { listed("$1") } else { self.body() };
        format!("CREATE CACHE IF NOT EXISTS {} AS SELECT {body}", self.cache_name())
    }

    /// The uncached form has one more column, in front, so that it matches no cache.
    pub fn sql(self, cached: bool) -> String {
        format!("SELECT {}{}", if cached { "" } else { "0::bigint, " }, self.body())
    }

    fn body(self) -> String {
        let ranking = |filter: &str| {
            format!(
                "t.id, t.stamp, count(v.id) AS votes \
                 FROM forum_threads t LEFT JOIN forum_votes v ON v.thread_id = t.id {filter} \
                 GROUP BY t.id, t.stamp ORDER BY votes DESC, t.id LIMIT {LIMIT}"
            )
        };
        let feed = |table: &str, reader: &str, author: &str| {
            format!(
                "t.id, t.stamp, u.name, coalesce(v.votes, 0) FROM {table} f \
                 JOIN forum_threads t ON t.author_id = f.{author} \
                 LEFT JOIN forum_users u ON u.id = t.author_id \
                 LEFT JOIN (SELECT thread_id, count(*) AS votes FROM forum_votes \
                   GROUP BY thread_id) v \
                 ON v.thread_id = t.id \
                 WHERE f.{reader} = $1 ORDER BY t.id DESC LIMIT {LIMIT}"
            )
        };
        match self {
            Self::VoteCount => {
                "count(*), sum(weight)::bigint FROM forum_votes WHERE thread_id = $1".into()
            }
            Self::Profile => {
                "count(*), min(id), max(stamp) FROM forum_threads WHERE author_id = $1".into()
            }
            Self::CommentPage => format!(
                "c.id, c.stamp, u.name FROM forum_comments c \
                 JOIN forum_users u ON u.id = c.author_id \
                 WHERE c.thread_id = $1 ORDER BY c.id DESC LIMIT {LIMIT}"
            ),
            Self::TopThreads => ranking("WHERE t.board_id = $1"),
            Self::FrontPage => ranking(""),
            Self::Feed => feed("forum_follows", "follower_id", "followee_id"),
            Self::Inbox => feed("fans", "fan_id", "idol_id"),
            Self::Names => "id, name FROM forum_users ORDER BY id DESC".into(),
            Self::CommentsBy => format!(
                "id, thread_id, stamp FROM forum_comments WHERE author_id = $1 \
                 ORDER BY id DESC LIMIT {LIMIT}"
            ),
            Self::Ballots => format!(
                "v.id, v.weight, t.stamp FROM forum_votes v \
                 JOIN forum_threads t ON t.id = v.thread_id ORDER BY v.id DESC LIMIT {LIMIT}"
            ),
            Self::Digest => format!(
                "t.id, (SELECT v.weight {VOTES_OF_T} ORDER BY v.id DESC LIMIT 1), \
                 (SELECT min(v.id) {VOTES_OF_T}), \
                 CASE WHEN EXISTS (SELECT 1 {VOTES_OF_T}) THEN t.stamp END \
                 FROM forum_threads t WHERE t.board_id = $1 ORDER BY t.id DESC LIMIT {LIMIT}"
            ),
            Self::Voted => format!(
                "t.id, t.stamp FROM forum_threads t WHERE t.board_id = $1 \
                 AND EXISTS (SELECT 1 {VOTES_OF_T}) ORDER BY t.id DESC LIMIT {LIMIT}"
            ),
            Self::Idols => format!(
                "u.id, u.name FROM forum_follows f \
                 JOIN forum_users u ON u.id = f.followee_id \
                 WHERE f.follower_id = $1 ORDER BY u.name DESC, u.id LIMIT {LIMIT}"
            ),
            Self::Activity => format!(
                "id, stamp FROM (SELECT id, stamp FROM forum_threads WHERE author_id = $1 \
                 UNION ALL SELECT id, stamp FROM forum_comments WHERE author_id = $1) posts \
                 ORDER BY id DESC LIMIT {LIMIT}"
            ),
            Self::Listed => {
                listed(&Vec::from_iter((0..ACCOUNTS).map(|id| id.to_string())).join(", "))
            }
            Self::Counter => "n FROM counters WHERE id = $1".into(),
            Self::BankTotal => {
                "count(*), sum(balance)::bigint, sum(moves)::bigint FROM accounts".into()
            }
            Self::Balances => "id, balance, moves FROM accounts ORDER BY id".into(),
            Self::Bulk => "count(*), sum(n)::bigint FROM bulk".into(),
            Self::Scrolls => "mark, count(*), sum(CASE WHEN worth = id THEN 0 ELSE 1 END)::bigint \
                 FROM scrolls GROUP BY mark"
                .into(),
            Self::PeggedScrolls => "s.mark, s.worth - s.id FROM pegs p \
                 JOIN scrolls s ON s.id = p.scroll WHERE p.shelf = $1"
                .into(),
            Self::PeggedHeap => "b.mark, b.n FROM pegs p \
                 JOIN (SELECT bin, min(mark) AS mark, count(*) AS n FROM heap GROUP BY bin) b \
                 ON b.bin = p.bin WHERE p.shelf = $1"
                .into(),
            Self::Bag(bag) => bag.summary().into(),
            Self::Contents(bag) => format!("id FROM {}", bag.table()),
            Self::Cart => "sum(w.price)::bigint FROM carts c JOIN wares w ON w.id = c.ware \
                 WHERE c.id = $1"
                .into(),
            Self::Owed => "sum(p.amount)::bigint FROM debtors d \
                 JOIN payments p ON p.team = d.team WHERE d.id = $1"
                .into(),
            Self::Everyone | Self::Family => listing(self == Self::Family),
            Self::Roll => "id FROM scrolls".into(),
            Self::Heap => "mark, count(*) FROM heap GROUP BY mark".into(),
            Self::Page => "id, body FROM pages WHERE id = $1".into(),
            Self::Handles => "claim, handle FROM handles ORDER BY handle".into(),
            Self::Delivery => "count(*) FROM parcels WHERE batch = $1".into(),
            Self::Deliveries => "batch, count(*) FROM parcels GROUP BY batch".into(),
            Self::Ledger => "id, balance, moves FROM accounts \
                 UNION ALL SELECT 0::bigint, id, NULL::bigint, NULL::bigint FROM transfers"
                .into(),
            Self::Dump(table) => {
                let [table, parent, link] = table.names();
                format!(
                    "id, {parent}, {link}, stamp FROM {table} \
                     WHERE id >= 0 AND id < {FIRST_BALLAST} ORDER BY id"
                )
            }
        }
    }

    /// Every key worth reading. Those that depend on the run are left out: counters, deliveries
    /// and all inboxes but the first.
    pub fn queries(self) -> Vec<Query> {
        let keys = match self {
            Self::VoteCount | Self::Profile | Self::CommentsBy | Self::Activity => FOUNDERS,
            // The last of these is a key that no row has.
            Self::CommentPage | Self::TopThreads | Self::Feed => TOPICS + 1,
            Self::Digest | Self::Voted | Self::Idols => TOPICS + 1,
            Self::Page => PAGES,
            Self::Family => CODES,
            Self::Counter | Self::Delivery => 0,
            Self::Inbox => 1,
            _ => return vec![Query { shape: self, key: None }],
        };
        (0..keys).map(|key| self.of(key)).collect()
    }

    pub fn of(self, key: i64) -> Query {
        Query { shape: self, key: Some(key) }
    }

    pub fn reads(self, table: Table) -> bool {
        match table {
            _ if matches!(self, Self::Ballots | Self::Digest | Self::Voted) => {
                matches!(table, Table::Threads | Table::Votes)
            }
            Table::Users | Table::Follows if self == Self::Idols => true,
            Table::Threads | Table::Comments if self == Self::Activity => true,
            Table::Users | Table::Threads | Table::Votes if self == Self::Inbox => true,
            Table::Users => matches!(self, Self::CommentPage | Self::Feed | Self::Names),
            Table::Threads => {
                matches!(self, Self::Profile | Self::TopThreads | Self::FrontPage | Self::Feed)
            }
            Table::Comments => matches!(self, Self::CommentPage | Self::CommentsBy),
            Table::Votes => {
                matches!(self, Self::VoteCount | Self::TopThreads | Self::FrontPage | Self::Feed)
            }
            Table::Follows => self == Self::Feed,
        }
    }

    pub fn limit(self) -> usize {
        if self == Self::Names { usize::MAX } else { LIMIT }
    }

    /// A forum query's rows come in ascending order of this.
    pub fn rank(self, row: &[i64]) -> (i64, i64) {
        let column = |index: usize| row.get(index).copied().unwrap_or(NULL);
        match self {
            Self::TopThreads | Self::FrontPage => (!column(2), column(0)),
            Self::Idols => (!column(1), column(0)),
            _ => (0, !column(0)),
        }
    }
}

impl Query {
    /// The only world that a forum query reads. If it reads all, a row's first column tells its own.
    pub fn owner(self) -> Option<usize> {
        let owned = matches!(
            self.shape,
            Shape::VoteCount | Shape::Profile | Shape::CommentsBy | Shape::Activity
        );
        self.key.filter(|_| owned).map(world_of)
    }

    /// The query that stands for all with the same answer.
    pub fn representative(self) -> Self {
        if self.shape == Shape::Inbox { self.shape.of(0) } else { self }
    }

    /// What a forum query would return if there were no other world.
    pub fn answer(self, world: &World) -> Vec<Row> {
        let under = |table| world.records(table).filter(|r| self.key.is_none_or(|k| r.parent == k));
        let by = |table, user| world.records(table).filter(move |r| Some(r.link) == user);
        let votes = |thread: &Record| world.votes_on(thread.id).count() as i64;
        let post = |t: &Record| vec![t.id, t.stamp, world.name_of(t.link), votes(t)];
        let mut rows: Vec<Row> = match self.shape {
            Shape::VoteCount => {
                let sum = under(Table::Votes).map(|vote| vote.link).reduce(|a, b| a + b);
                vec![vec![under(Table::Votes).count() as i64, sum.unwrap_or(NULL)]]
            }
            Shape::Profile => {
                let threads = || by(Table::Threads, self.key);
                let first = threads().map(|thread| thread.id).min().unwrap_or(NULL);
                let stamp = threads().map(|thread| thread.stamp).max().unwrap_or(NULL);
                vec![vec![threads().count() as i64, first, stamp]]
            }
            Shape::CommentPage => {
                under(Table::Comments).map(|c| vec![c.id, c.stamp, world.name_of(c.link)]).collect()
            }
            Shape::TopThreads | Shape::FrontPage => {
                under(Table::Threads).map(|t| vec![t.id, t.stamp, votes(t)]).collect()
            }
            Shape::Feed => under(Table::Follows)
                .flat_map(|follow| by(Table::Threads, Some(follow.link)))
                .map(post)
                .collect(),
            Shape::Inbox => CELEBRITIES
                .into_iter()
                .flat_map(|idol| by(Table::Threads, Some(idol)))
                .map(post)
                .collect(),
            Shape::Names => under(Table::Users).map(|user| vec![user.id, user.link]).collect(),
            Shape::CommentsBy => {
                by(Table::Comments, self.key).map(|c| vec![c.id, c.parent, c.stamp]).collect()
            }
            _ => self.joined(world),
        };
        rows.sort_by_key(|row| self.shape.rank(row));
        rows.truncate(self.shape.limit());
        rows
    }

    fn joined(self, world: &World) -> Vec<Row> {
        let under = |table| world.records(table).filter(|r| Some(r.parent) == self.key);
        let ballot = |vote: &Record| {
            let thread = world.records(Table::Threads).find(|thread| thread.id == vote.parent)?;
            Some(vec![vote.id, vote.link, thread.stamp])
        };
        let digest = |t: &Record| match (world.votes_on(t.id).next(), world.votes_on(t.id).last()) {
            (Some(first), Some(last)) => vec![t.id, last.link, first.id, t.stamp],
            _ => vec![t.id, NULL, NULL, NULL],
        };
        match self.shape {
            Shape::Ballots => world.records(Table::Votes).filter_map(ballot).collect(),
            Shape::Digest => under(Table::Threads).map(digest).collect(),
            Shape::Voted => under(Table::Threads)
                .filter(|t| world.votes_on(t.id).next().is_some())
                .map(|t| vec![t.id, t.stamp])
                .collect(),
            Shape::Idols => {
                under(Table::Follows).map(|f| vec![f.link, world.name_of(f.link)]).collect()
            }
            Shape::Activity => {
                (world.records(Table::Threads).chain(world.records(Table::Comments)))
                    .filter(|post| Some(post.link) == self.key)
                    .map(|post| vec![post.id, post.stamp])
                    .collect()
            }
            shape => unreachable!("{shape:?} is not a forum query"),
        }
    }
}
