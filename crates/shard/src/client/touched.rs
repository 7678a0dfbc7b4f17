//! Which rows of a table have been written between two epochs, from what replicas keep to read the past.
//!
//! Invariant: an answer names every row that differs between the two, and maybe others.

use bytes::Bytes;
use tributary_epoch::Epoch;
use tributary_schema::TableId;

use super::epochs::{moment, reach};
use super::{Fetcher, ReadClass, ReadError};
use crate::messages::{Answer, Question};

pub(super) async fn touched(
    fetcher: &Fetcher,
    table: TableId,
    (earlier, later): (Epoch, Epoch),
) -> Result<Vec<Bytes>, ReadError> {
    let cluster = &fetcher.cluster;
    reach(cluster, later).await?;
    let (shards, mut questions) =
        (Vec::from_iter(cluster.membership().shards().map(|it| it.id)), Vec::new());
    for shard in shards {
        let since = moment(cluster, shard, earlier)?.position;
        questions.push((
            shard,
            Question::Touched { table, since, moment: moment(cluster, shard, later)? },
        ));
    }
    let mut keys = Vec::new();
    for answer in fetcher.fetch(questions, ReadClass::Uncached).await? {
        let Answer::Scan(page) = answer else { return Err(ReadError::Unavailable) };
        keys.extend(page.rows);
    }
    Ok(keys)
}
