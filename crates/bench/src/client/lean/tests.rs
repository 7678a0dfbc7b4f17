//! The lean client against a scripted server, and beside the stock driver.

use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::*;

fn message(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn ready() -> Vec<u8> {
    message(b'Z', b"I")
}

fn rows(texts: &[&[u8]]) -> Vec<u8> {
    let row = |text: &&[u8]| [&[0, 1][..], &(text.len() as u32).to_be_bytes(), text].concat();
    let rows = texts.iter().flat_map(|text| message(b'D', &row(text))).collect();
    let tag = format!("SELECT {}\0", texts.len());
    [message(b'2', b""), rows, message(b'C', tag.as_bytes()), ready()].concat()
}

/// Takes a login and a statement of a `bigint` and a `text`, gives `answer` to its first run a few bytes at
/// a time, and hangs up. It ends with the messages that followed the login, less the statement's name.
async fn server(answer: Vec<u8>) -> (String, JoinHandle<Vec<(u8, Vec<u8>)>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let serve = async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        let body = async |socket: &mut TcpStream| {
            let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
            socket.read_exact(&mut body).await.unwrap();
            body
        };
        body(&mut socket).await;
        socket.write_all(&[message(b'R', &[0; 4]), ready()].concat()).await.unwrap();
        let types = message(b't', &[0, 2, 0, 0, 0, 20, 0, 0, 0, 25]);
        let described = [message(b'1', b""), types, message(b'n', b""), ready()].concat();
        let mut heard = Vec::new();
        for reply in [described, answer] {
            loop {
                let (tag, mut body) = (socket.read_u8().await.unwrap(), body(&mut socket).await);
                if let Some(name) = b"PDB".contains(&tag).then(|| usize::from(tag != b'P')) {
                    let digits = body[name + 1..].iter().take_while(|it| it.is_ascii_digit());
                    body.drain(name + 1..name + 1 + digits.count());
                }
                heard.push((tag, body));
                if tag == b'S' {
                    break;
                }
            }
            for piece in reply.chunks(1021) {
                socket.write_all(piece).await.unwrap();
                tokio::task::yield_now().await;
            }
        }
        heard
    };
    (address, tokio::spawn(serve))
}

const TEXT: &str = "SELECT $1, $2";

async fn run(address: &str) -> Result<Reply, Failure> {
    let connection = Connection::open(address).await?;
    connection.run(&connection.prepare(TEXT).await?, &[&7_i64, &"seven"]).await?.succeeded()
}

#[tokio::test]
async fn it_sends_what_the_driver_sends() {
    let (address, lean) = server(rows(&[])).await;
    assert!(run(&address).await.is_ok());
    let (address, stock) = server(rows(&[])).await;
    let url = format!("postgres://tributary@{address}/tributary?sslmode=disable");
    let client = crate::client::connect(&url).await.unwrap();
    client.query(&client.prepare(TEXT).await.unwrap(), &[&7_i64, &"seven"]).await.unwrap();
    let lean = lean.await.unwrap();
    assert_eq!(lean.iter().map(|(tag, _)| *tag).collect::<Vec<_>>(), b"PDSBES");
    assert_eq!(lean, stock.await.unwrap());
}

#[tokio::test]
async fn a_long_reply_is_whole_although_its_text_looks_like_its_end() {
    let text = ready().repeat(USUAL_REPLY);
    let texts = [&text[..], b"", &text];
    let Ok(reply) = run(&server(rows(&texts)).await.0).await else { panic!("it failed") };
    let read: Vec<_> = reply.rows().flatten().map(Result::unwrap).collect();
    assert_eq!((read, reply.changed().unwrap()), (texts.to_vec(), 3));
}

#[tokio::test]
async fn errors_are_told_apart_as_the_drivers_are() {
    let error = |code: &str| message(b'E', format!("SERROR\0C{code}\0Mno\0\0").as_bytes());
    let failure = async |answer| run(&server(answer).await.0).await.err();
    assert!(matches!(failure([error("40001"), ready()].concat()).await, Some(Failure::Refused(_))));
    assert!(matches!(failure([error("40003"), ready()].concat()).await, Some(Failure::Unknown(_))));
    assert!(matches!(failure([error("42601"), ready()].concat()).await, Some(Failure::Fatal(_))));
    assert!(matches!(failure(error("57P01")).await, Some(Failure::Ended(_))));
    assert!(matches!(failure(rows(&[b"cut"])[..12].to_vec()).await, Some(Failure::Lost(_))));
}
