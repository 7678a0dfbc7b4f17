//! A network with a delay, for nodes that share a machine: each node advertises a proxy's address.
//!
//! Invariant: bytes pass in order, and none sooner than the delay after it was read.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use crate::engine::{Latencies, Timer};
use crate::machine::{Cpus, spawn_local_thread};

const READ_BYTES: usize = 64 << 10;
/// With this many reads on their way, a connection takes no more, as a full link would not.
const WINDOW: usize = 64;

#[derive(Default)]
struct Link {
    one_way: Duration,
    /// What each read has really taken to pass, which is longer when the proxy has to wait for a core.
    passages: Latencies,
}

/// Its connections end when it is dropped.
pub struct Proxy {
    link: Arc<Mutex<Link>>,
    _running: oneshot::Sender<()>,
}

impl Proxy {
    /// Passes what comes to the first address of each route on to the second, at first without delay.
    pub async fn start(routes: Vec<(SocketAddr, SocketAddr)>, cpus: Cpus) -> Result<Proxy> {
        let (link, (running, dropped)) = (Arc::<Mutex<Link>>::default(), oneshot::channel());
        let ((listening, is_listening), shared) = (oneshot::channel(), link.clone());
        let ended = spawn_local_thread(None, async move || {
            cpus.confine()?;
            for (outer, inner) in routes {
                let listener = TcpListener::bind(outer).await;
                let listener = listener.with_context(|| format!("cannot listen on {outer}"))?;
                spawn_local(accept(listener, inner, shared.clone()));
            }
            _ = listening.send(());
            _ = dropped.await;
            Ok(())
        });
        if is_listening.await.is_err() {
            ended.await?;
        }
        Ok(Proxy { link, _running: running })
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        self.link.lock().one_way = round_trip / 2;
    }

    /// The one-way delays since the last call.
    pub fn take_passages(&self) -> Latencies {
        std::mem::take(&mut self.link.lock().passages)
    }
}

async fn accept(listener: TcpListener, inner: SocketAddr, link: Arc<Mutex<Link>>) {
    while let Ok((mut outer, _)) = listener.accept().await {
        let link = link.clone();
        spawn_local(async move {
            let mut inner = TcpStream::connect(inner).await?;
            inner.set_nodelay(true)?;
            outer.set_nodelay(true)?;
            let (outer, inner) = (outer.split(), inner.split());
            tokio::select! {
                ended = pass(outer.0, inner.1, &link) => ended,
                ended = pass(inner.0, outer.1, &link) => ended,
            }
        });
    }
}

async fn pass(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, link: &Mutex<Link>) -> Result<()> {
    let (queue, mut queued) = mpsc::channel::<(Instant, Bytes)>(WINDOW);
    let receive = async move {
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(if buffer.capacity() < READ_BYTES / 4 { READ_BYTES } else { 0 });
            if from.read_buf(&mut buffer).await? == 0 {
                return anyhow::Ok(());
            }
            queue.send((Instant::now(), buffer.split().freeze())).await?;
        }
    };
    let deliver = async {
        let mut timer = Timer::new()?;
        while let Some((came, bytes)) = queued.recv().await {
            let due = came + link.lock().one_way;
            while let Some(left) = due.checked_duration_since(Instant::now()) {
                timer.sleep(left).await?;
            }
            link.lock().passages.record(came.elapsed());
            to.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(receive, deliver).map(drop)
}
