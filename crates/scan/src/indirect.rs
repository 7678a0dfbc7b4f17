//! The statements that run a query without being one: `DECLARE`, `PREPARE` and `EXECUTE`.
//!
//! Invariant: it goes by their words alone, so PostgreSQL may yet refuse what is found here.

use crate::{Token, Tokens, as_name};

pub enum Indirect<'a> {
    /// A cursor's rows are those of this moment. Its query starts at this offset.
    Declare(usize),
    Prepare(Vec<u8>, &'a [u8]),
    Execute(Vec<u8>),
}

impl Indirect<'_> {
    pub fn of(statement: &[u8]) -> Option<Indirect<'_>> {
        let mut tokens = Tokens::new(statement, false);
        let command = tokens.next()?;
        let name = |token| match token {
            Token::Word(name) => Some(as_name(name).to_ascii_lowercase()),
            Token::Quoted(name) => Some(as_name(name).to_vec()),
            _ => None,
        };
        if command.is("execute") {
            Some(Indirect::Execute(name(tokens.next()?)?))
        } else if command.is("prepare") {
            let name = name(tokens.next()?)?;
            tokens.find(|it| it.is("as"))?;
            Some(Indirect::Prepare(name, &statement[tokens.at..]))
        } else if command.is("declare") {
            tokens.find(|it| it.is("for"))?;
            Some(Indirect::Declare(tokens.at))
        } else {
            None
        }
    }
}
