//! Reads an application's file. Its SQL is passed on as it stands; only `ROWS` and `PAGE` are ours.

use anyhow::{Context, Result, bail, ensure};

use super::app::{App, Draw, Expr, Page, Statement, Step, Table, Take, Value};

pub fn app(name: &str, text: &str) -> Result<App> {
    let mut app = App { name: name.into(), ..App::default() };
    let lines = text.lines().filter(|line| !line.starts_with("--"));
    let text: String = lines.flat_map(|line| [line.trim_end(), "\n"]).collect();
    for entry in text.split(";\n").map(str::trim).filter(|entry| !entry.is_empty()) {
        let head = entry.lines().next().unwrap_or_default();
        add(&mut app, entry).with_context(|| format!("in {head}"))?;
    }
    ensure!(app.pages.iter().any(|page| page.weight > 0), "there is no PAGE");
    Ok(app)
}

fn add(app: &mut App, entry: &str) -> Result<()> {
    if let Some(rest) = entry.strip_prefix("ROWS ") {
        add_table(app, rest)?;
    } else if let Some(rest) = entry.strip_prefix("PAGE ") {
        app.pages.push(page(app, rest)?);
    } else if let Some(rest) = entry.strip_prefix("CREATE CACHE ") {
        app.statements.push(statement(rest, true)?);
    } else if let Some(rest) = entry.strip_prefix("PREPARE ") {
        app.statements.push(statement(rest, false)?);
    } else if entry.starts_with("CREATE INDEX ") {
        app.indexes.push(entry.into());
    } else {
        app.schema.push(entry.into());
    }
    Ok(())
}

fn statement(text: &str, cached: bool) -> Result<Statement> {
    let (name, sql) = text.split_once(" AS").context("expected a name and AS")?;
    let sql = sql.trim();
    let is_outermost = |at: usize| sql[..at].matches('(').count() == sql[..at].matches(')').count();
    Ok(Statement {
        name: name.into(),
        sql: sql.into(),
        cached,
        writes: ["INSERT", "UPDATE", "DELETE"].iter().any(|verb| sql.starts_with(verb)),
        ordered: sql.match_indices("ORDER BY").any(|(at, _)| is_outermost(at)),
    })
}

fn add_table(app: &mut App, text: &str) -> Result<()> {
    let (head, body) = head_and_body(text)?;
    let [rows, zipf, distinct @ ..] = &head.args[..] else { bail!("expected a size and a skew") };
    let (name, rows, zipf) = (head.word.into(), rows.number()?, zipf.number()?);
    // Its rows may refer to one another.
    app.tables.push(Table { name, rows, zipf, columns: Vec::new(), distinct: Vec::new() });
    let (mut names, mut columns) = (Names { app, earlier: Vec::new() }, Vec::new());
    for (name, term) in body {
        let name = name.context("expected column = value")?;
        columns.push((name.to_owned(), names.expr(&term)?));
        names.earlier.push(Earlier::Value(name));
    }
    let distinct = distinct.iter().map(|column| names.find(Earlier::Value(column.word)));
    let distinct = distinct.collect::<Result<_>>()?;
    let table = app.tables.last_mut().expect("it was just added");
    (table.columns, table.distinct) = (columns, distinct);
    Ok(())
}

fn page(app: &App, text: &str) -> Result<Page> {
    let (head, body) = head_and_body(text)?;
    let [weight] = &head.args[..] else { bail!("expected a weight") };
    let (mut names, mut steps) = (Names { app, earlier: Vec::new() }, Vec::new());
    for (name, term) in body {
        steps.push(match (name, term.word, &term.args[..]) {
            (Some(_), ..) => Step::Let(names.expr(&term)?),
            (None, "begin", []) => Step::Begin,
            (None, "commit", []) => Step::Commit,
            (None, "only_if", [value]) => Step::OnlyIf(names.expr(value)?),
            (None, name, args) => {
                let statement = app.statements.iter().position(|known| known.name == name);
                let statement = statement.with_context(|| format!("no statement {name}"))?;
                Step::Call(statement, names.exprs(args)?)
            }
        });
        names.earlier.push(name.map_or(Earlier::Answer(term.word), Earlier::Value));
    }
    Ok(Page { name: head.word.into(), weight: weight.number()?, steps })
}

/// A word or a quoted text, perhaps with arguments.
struct Term<'a> {
    word: &'a str,
    args: Vec<Term<'a>>,
}

impl Term<'_> {
    fn number<T: std::str::FromStr>(&self) -> Result<T> {
        self.word.parse().ok().with_context(|| format!("expected a number, not {}", self.word))
    }
}

type Item<'a> = (Option<&'a str>, Term<'a>);

/// `head: [name =] term, ...`
fn head_and_body(text: &str) -> Result<(Term<'_>, Vec<Item<'_>>)> {
    let mut rest = Rest(text);
    let (head, mut body) = (rest.term()?, Vec::new());
    while rest.eat(if body.is_empty() { ':' } else { ',' }) {
        let term = rest.term()?;
        body.push(if rest.eat('=') { (Some(term.word), rest.term()?) } else { (None, term) });
    }
    ensure!(rest.0.trim().is_empty(), "unexpected {:.20}", rest.0);
    Ok((head, body))
}

/// The text that has not been read.
struct Rest<'a>(&'a str);

impl<'a> Rest<'a> {
    fn eat(&mut self, wanted: char) -> bool {
        self.0.trim_start().strip_prefix(wanted).map(|rest| self.0 = rest).is_some()
    }

    fn term(&mut self) -> Result<Term<'a>> {
        let text = self.0.trim_start();
        let ends_word = |c: char| !c.is_alphanumeric() && !"_.".contains(c);
        let length = match text.strip_prefix('\'') {
            Some(quoted) => quoted.find('\'').context("a quote is not closed")? + 2,
            None => text.find(ends_word).unwrap_or(text.len()),
        };
        ensure!(length > 0, "unexpected {text:.20}");
        let mut term = Term { word: &text[..length], args: Vec::new() };
        self.0 = &text[length..];
        if self.eat('(') {
            while !self.eat(')') {
                term.args.push(self.term()?);
                self.eat(',');
            }
        }
        Ok(term)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Earlier<'a> {
    Value(&'a str),
    Answer(&'a str),
}

/// What an expression can refer to.
struct Names<'a> {
    app: &'a App,
    earlier: Vec<Earlier<'a>>,
}

impl Names<'_> {
    fn find(&self, wanted: Earlier) -> Result<usize> {
        let (Earlier::Value(name) | Earlier::Answer(name)) = wanted;
        let found = self.earlier.iter().rposition(|earlier| *earlier == wanted);
        found.with_context(|| format!("{name} is unknown, or has the wrong arguments"))
    }

    fn table(&self, name: &str) -> Result<usize> {
        let found = self.app.tables.iter().position(|table| table.name == name);
        found.with_context(|| format!("{name} has no ROWS before this"))
    }

    fn exprs(&self, terms: &[Term]) -> Result<Vec<Expr>> {
        terms.iter().map(|term| self.expr(term)).collect()
    }

    fn expr(&self, term: &Term) -> Result<Expr> {
        let boxed = |term| self.expr(term).map(Box::new);
        let row = |draw, table: &Term| self.table(table.word).map(|table| Expr::Row(draw, table));
        let null = Expr::Constant(Value::Null);
        Ok(match (term.word, &term.args[..]) {
            ("null", []) => null,
            ("id", []) => Expr::Id,
            ("time", []) => Expr::Time,
            ("now", []) => Expr::Now,
            ("days_ago", [days]) => Expr::DaysAgo(boxed(days)?),
            ("hot", [table]) => row(Draw::Hot, table)?,
            ("skewed", [table]) => row(Draw::Skewed, table)?,
            ("any", [table]) => row(Draw::Any, table)?,
            ("new", [table]) => row(Draw::New, table)?,
            ("parent", [each]) => Expr::Parent(each.number::<i64>()?.max(1)),
            ("child", [parent, each]) => Expr::Child(boxed(parent)?, each.number()?),
            ("first", [column]) => self.answer(Take::First, column)?,
            ("last", [column]) => self.answer(Take::Last, column)?,
            ("some", [column]) => self.answer(Take::Some, column)?,
            ("all", [column]) => self.answer(Take::All, column)?,
            ("int", [least, most]) => Expr::Int(least.number()?, most.number()?),
            ("money", [least, most]) => Expr::Money(least.number()?, most.number()?),
            ("text", [bytes]) => Expr::Text(bytes.number()?),
            ("pick", choices @ [_, ..]) => Expr::Pick(self.exprs(choices)?),
            ("concat", parts) => Expr::Concat(self.exprs(parts)?),
            ("maybe", [percent, value]) => {
                Expr::Either(percent.number()?, Box::new([self.expr(value)?, null]))
            }
            ("either", [percent, this, that]) => {
                Expr::Either(percent.number()?, Box::new([self.expr(this)?, self.expr(that)?]))
            }
            (column, [row]) => self.lookup(column, boxed(row)?)?,
            (word, _) if word.starts_with('\'') => {
                Expr::Constant(Value::Text(word.trim_matches('\'').into()))
            }
            (word, _) => match word.parse() {
                Ok(number) => Expr::Constant(Value::Int(number)),
                Err(_) => Expr::Earlier(self.find(Earlier::Value(word))?),
            },
        })
    }

    fn answer(&self, take: Take, column: &Term) -> Result<Expr> {
        let (statement, column) = column.word.split_once('.').context("expected query.column")?;
        Ok(Expr::Answer {
            take,
            step: self.find(Earlier::Answer(statement))?,
            column: column.into(),
        })
    }

    fn lookup(&self, word: &str, row: Box<Expr>) -> Result<Expr> {
        let (table, name) = word.split_once('.').with_context(|| format!("{word} is unknown"))?;
        let table = self.table(table)?;
        let column = self.app.tables[table].columns.iter().position(|(known, _)| known == name);
        Ok(Expr::Lookup {
            table,
            column: column.with_context(|| format!("no column {word}"))?,
            row,
        })
    }
}
