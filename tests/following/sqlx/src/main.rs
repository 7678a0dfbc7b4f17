//! Prints the title of each note whose id it is given.

use sqlx::{Connection, PgConnection};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut connection = PgConnection::connect("postgres://").await?;
        for id in std::io::stdin().lines() {
            let query = sqlx::query_scalar("SELECT title FROM notes WHERE id = $1");
            let title: String = query.bind(id?.parse::<i32>()?).fetch_one(&mut connection).await?;
            println!("{title}");
        }
        Ok(())
    })
}
