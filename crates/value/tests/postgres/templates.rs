//! Dates in other styles, and templates both ways, made of random pieces.

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};

use super::*;

const TIME_FIELDS: &str = "YYYY|yyy|YY|Y|IYYY|IY|I|CC|AD|b.c.|Q|MM|Month|MON|rm|RM|WW|W|IW|DDD|IDDD|DD|D|ID|Day|dy|J|\
    HH24|HH12|hh|MI|SS|SSSS|SSSSS|MS|US|FF1|FF4|AM|p.m.|FM|FM|TH|th|th|-| |:|\"at\"|é|Date";
const NUMBER_PIECES: [&str; 7] = [
    "||FM|fm|$|L|\"a 9\"|FM$",
    "||||S|MI|SG|PL",
    "9|0|99|990|099|0000|9,999|9G990|999,999,999|9,099,999|9999999999999999999|",
    "||.9|.0|.99|D00|.909|.0999|.",
    "||||S|MI|SG|PR|th|TH",
    "||||%| x|\" EUR\"|L|FM",
    "|||||||||||9|V9|RN|EEEE",
];
const NUMBERS: &str = "0|1|-1|2|3|11|12|21|113|0.5|-0.5|0.04|-0.004|0.995|9.995|2.5|-12.345|100|999.999|1000|1234.5|-1234567.891|12345678901";
/// A template's piece, and texts to read with it.
const READINGS: &[(&str, &str)] = &[
    ("YYYY", "2024|2023|24|0|20240|x"),
    ("YY", "24|69|70|5|519|520|2024|00"),
    ("MM", "02|2|12|13|0"),
    ("FMMM", "2|11"),
    ("Month", "February|MAY|feb"),
    ("mon", "Feb|dec|March"),
    ("DD", "29|5|05|31|00|32"),
    ("DDth", "1st|22nd|3"),
    ("DDD", "060|366|1|0"),
    ("Dy", "Mon|sun|Tuesday"),
    ("HH24", "00|13|7|24"),
    ("HH12", "12|01|0|13"),
    ("AM", "am|PM|x"),
    ("MI", "00|7|59|60"),
    ("SS", "00|59|60"),
    ("MS", "5|05|123|1234"),
    ("US", "5|000123"),
    ("TZH", "+01|-08|+16|05"),
    ("TZH:TZM", "+05:30|-00:45|+01:60"),
];
const GAPS: &str = "|-|-|/| | |  |:|, |.|T|\"T\"|\" at \"";
const DATES: [&str; 7] = [
    "|||||Tue |Tuesday, |mon,",
    "3|03|12|13|0|31|2024|Mar|march|Sept|FEB|june|003",
    "/|/|-|.| |, ",
    "5|05|29|30|13|0|Mar|October|feb|5th",
    "/|/|-|.| |, ",
    "2024|2023|24|69|70|00|4|0044|0000|5|202",
    "|||| 13:45| 1:45 PM|, 12:00:01 am| 12:30PM| 13:00 pm| 0:30 pm| 11:59:60 pm| 10:00:00 GMT| 1:45 pm +01|T10:00| BC| 12:59:59.9999999 am",
];

struct Dice(TestRng);

impl Dice {
    fn new() -> Dice {
        Dice(TestRng::deterministic_rng(RngAlgorithm::ChaCha))
    }

    fn below(&mut self, bound: usize) -> usize {
        self.0.next_u32() as usize % bound
    }

    fn pick<'a>(&mut self, list: &'a str) -> &'a str {
        list.split('|').nth(self.below(list.split('|').count())).unwrap()
    }
}

fn term(text: &str, ty: Type) -> Option<Term> {
    Some(Term { sql: literal(text, ty), ty, value: wire::parse(text, ty).ok()? })
}

impl Cases {
    fn with_template(&mut self, name: &str, first: Term, template: &str) {
        let sql = format!("{name}({}, '{template}')", first.sql);
        let signature = resolve::function(name, &[first.ty, Type::Text]).unwrap();
        self.call(sql, &signature, &[first, term(template, Type::Text).unwrap()]);
    }

    /// At least so many must have an answer that is no error.
    async fn check_at_least(self, answers: usize) {
        let answered = self.0.values().filter(|it| it.contains(' ')).count();
        assert!(answered >= answers, "only {answered} have an answer");
        self.check().await;
    }
}

#[tokio::test]
async fn times_are_written() {
    let (mut cases, mut dice) = (Cases::default(), Dice::new());
    let edges = ["2021-01-03 00:00:00.25", "2024-12-30 12:11:13", "2000-12-31", "0001-01-01 BC"];
    let mut values = [Type::Timestamp, Type::Interval, Type::Time].map(terms).concat();
    values.extend(edges.map(|text| term(text, Type::Timestamp).unwrap()));
    for _ in 0..20_000 {
        let template = String::from_iter((0..=dice.below(4)).map(|_| dice.pick(TIME_FIELDS)));
        cases.with_template("to_char", values[dice.below(values.len())].clone(), &template);
    }
    cases.check_at_least(4000).await;
}

#[tokio::test]
async fn numbers_are_written() {
    let (mut cases, mut dice) = (Cases::default(), Dice::new());
    let types = [Type::Numeric, Type::Numeric, Type::Int4, Type::Int8, Type::Float4, Type::Float8];
    for _ in 0..40_000 {
        let template = String::from_iter(NUMBER_PIECES.map(|list| dice.pick(list)));
        if let Some(number) = term(dice.pick(NUMBERS), types[dice.below(types.len())]) {
            cases.with_template("to_char", number, &template);
        }
    }
    cases.check_at_least(8000).await;
}

#[tokio::test]
async fn times_are_read() {
    let (mut cases, mut dice) = (Cases::default(), Dice::new());
    for _ in 0..40_000 {
        let (mut template, mut text) = (String::new(), String::from(dice.pick("|||| ")));
        for _ in 0..=dice.below(4) {
            let ((field, texts), gap) = (READINGS[dice.below(READINGS.len())], dice.pick(GAPS));
            let written = if dice.below(3) == 0 { dice.pick(GAPS) } else { gap };
            template += &format!("{field}{gap}");
            if dice.below(12) > 0 {
                text += &format!("{}{}", dice.pick(texts), written.replace('"', ""));
            }
        }
        let name = dice.pick("to_date|to_timestamp|to_timestamp");
        cases.with_template(name, term(&text, Type::Text).unwrap(), &template);
    }
    cases.check_at_least(8000).await;
}

#[tokio::test]
async fn dates_are_read_in_other_styles() {
    let (mut cases, mut dice) = (Cases::default(), Dice::new());
    for text in
        ["3/5/2024", "3/5/24 1:45 PM", "5-Mar-24", "Tue, 05 Mar 2024 10:00:00 GMT", "March 5, 2024"]
    {
        assert_eq!(wire::parse(text, Type::Date), wire::parse("2024-03-05", Type::Date), "{text}");
    }
    for _ in 0..200_000 {
        let text = String::from_iter(DATES.map(|list| dice.pick(list)));
        let ty = [Type::Date, Type::Timestamp, Type::Timestamptz][dice.below(3)];
        // Of a text that is no date, PostgreSQL may find another part wrong first.
        if let Ok(value) = wire::parse(&text, ty) {
            cases.add(literal(&text, ty), ty, Ok(Expr::Const(value)));
        }
    }
    for text in DATES[6].split('|').filter(|it| it.starts_with(' ')) {
        cases.add(
            literal(text, Type::Time),
            Type::Time,
            wire::parse(text, Type::Time).map(Expr::Const),
        );
    }
    for text in ["13/5/2024", "2/30/2024", "3/5/2024 13:00 pm"] {
        cases.add(
            literal(text, Type::Date),
            Type::Date,
            wire::parse(text, Type::Date).map(Expr::Const),
        );
    }
    cases.check_at_least(4000).await;
}
