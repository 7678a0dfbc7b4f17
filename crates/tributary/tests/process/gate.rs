//! A proxy that stops a client just before one of its statements, so that a test can act at that moment.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

pub struct Gate {
    pub port: u16,
    reached: oneshot::Receiver<Held>,
}

/// Dropping it cuts the connection.
pub struct Held(oneshot::Sender<()>);

impl Gate {
    /// Passes one connection on to `port`, until it first sends `text`.
    pub async fn before(text: &'static str, port: u16) -> Gate {
        Gate::before_nth(1, text, port).await
    }

    /// The same, until it sends `text` for the `nth` time, counting from one.
    pub async fn before_nth(mut nth: usize, text: &'static str, port: u16) -> Gate {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (tell, reached) = oneshot::channel();
        let gate = Gate { port: listener.local_addr().unwrap().port(), reached };
        tokio::spawn(async move {
            let (near, far) =
                (listener.accept().await?.0, TcpStream::connect(("127.0.0.1", port)).await?);
            near.set_nodelay(true).and(far.set_nodelay(true))?;
            let ((mut asks, mut client), (mut answers, mut server)) =
                (near.into_split(), far.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut client).await });
            let (mut buffer, mut tell) = (vec![0; 1 << 16], Some(tell));
            while let length @ 1.. = asks.read(&mut buffer).await? {
                let sent = &buffer[..length];
                if nth > 0 && String::from_utf8_lossy(sent).contains(text) {
                    nth -= 1;
                }
                if let Some(tell) = tell.take_if(|_| nth == 0) {
                    let (open, opened) = oneshot::channel();
                    if tell.send(Held(open)).is_err() || opened.await.is_err() {
                        break;
                    }
                }
                server.write_all(sent).await?;
            }
            std::io::Result::Ok(())
        });
        gate
    }

    pub async fn reached(self) -> Held {
        self.reached.await.expect("the client should send that text")
    }
}

impl Held {
    pub fn release(self) {
        self.0.send(()).unwrap();
    }
}
