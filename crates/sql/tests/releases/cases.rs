//! The expressions that the survey tries, as SQL. Those that fail here are dropped later.

use tributary_sql::{SURVEYED_FUNCTIONS, SURVEYED_OPERATORS};
use tributary_value::resolve::{self, Signature};
use tributary_value::{SqlResult, Type};

/// About how many calls are made of one name with one number of arguments.
const CALLS: usize = 3000;
/// The most pieces in a spelling or a pattern.
const PIECES: usize = 4;
/// Only these are combined for three arguments or more.
const USUAL: &str = "text int4 int8 timestamp timestamptz interval";
const AGGREGATES: &str =
    "array_agg avg bool_and bool_or count every json_agg jsonb_agg max min sum";
const MODIFIED: &str = "varchar(3) char(4) numeric(7,3) numeric(1) numeric(2,-3) numeric(2,5) \
    timestamp(0) timestamptz(2) time(3) interval(0) varchar(1)[]";
const UNITS: &str = "microseconds ms second minute hour day week month quarter YEAR decade century \
    millennium dow isodow doy isoyear epoch julian timezone eon";
const ZONES: &str =
    "UTC Asia/Tokyo America/New_York Europe/London Etc/GMT+5 EST CET MET EET +02 UTC+3 Z";
const TEMPLATES: &str = r#"YYYY YY Q MM DD HH24 hh12 MI SS MS US am PM MONTH Month mon DAY Dy FM th IYYY IW ID DDD IDDD D WW W J CC RM bc SSSS FF3 "T" " - é"#;
const NUMBER_TEMPLATES: &str = "9 0,000 .99 .0 FM MI PR th $";
/// Templates, with pieces of the texts that are read by them.
const READINGS: [(&str, &str); 4] = [
    ("YYYY-MM-DD HH24:MI:SS.US", "2024-02-29|2023/2/29| 13:45|:59.5|:60| |0|x"),
    ("YYMMDDHH12MIAM", "240229|69|1230|0107|pm|AM| |-"),
    ("Dy, DDth Mon YYYY", "Tue, |5th |31st |feb |MAR|ch |2024| "),
    (r#"YYYY DDD"T"HH24TZH:TZM"#, "2024 060|2023 366|T13|+05|-08|:30| "),
];
const PATTERN: &str = r"a|b*|.*?|(a)|(|)|?|^|$|\||{2}|{0}|[^a]|[\w-]|[\D]|[^\S]|[[:alpha:]]|[[:word:]]|[[:ascii:]]|\W|\s|\x41|(?i)";
const SIMILAR: &str = r#"a|%|_|#"|[a-b]|[^a]|[]a]|[[:alpha:]%]|(|)|*|#d|^"#;
const SUBJECTS: [&str; 2] = ["aab_A", "\n é1a-"];

pub struct Sampled {
    pub name: &'static str,
    pub ty: Type,
    pub texts: Vec<&'static str>,
}

impl Sampled {
    fn literal(&self, text: &str) -> String {
        if self.ty == Type::Unknown {
            quoted(text)
        } else {
            format!("{}::{}", quoted(text), self.name)
        }
    }

    fn terms(&self) -> Vec<String> {
        let null = self.literal("").replace("''", "NULL");
        self.texts.iter().map(|text| self.literal(text)).chain([null]).collect()
    }
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn read(file: &'static str) -> Vec<Sampled> {
    let sampled = |line: &'static str| {
        let (name, texts) = line.split_once(' ').unwrap();
        let element = Type::from_name(name.trim_matches(['"', '[', ']'])).unwrap_or(Type::Unknown);
        let ty = if name.ends_with("[]") { element.array().unwrap() } else { element };
        Sampled { name, ty, texts: texts.split(" | ").collect() }
    };
    file.lines().skip(1).map(sampled).collect()
}

pub fn values() -> Vec<Sampled> {
    read(include_str!("values.txt"))
}

/// Up to `most` of the ways to take one from each list, spread over them all.
fn picks<T: Clone>(lists: &[Vec<T>], most: usize) -> Vec<Vec<T>> {
    /// A prime that is longer than any list, so that no pick comes twice.
    const STRIDE: usize = 1_000_003;
    let total: usize = lists.iter().map(Vec::len).product();
    let pick = |at: usize| {
        let mut rest = (at + 1) * STRIDE % total;
        let mut next = |list: &Vec<T>| {
            let item = list[rest % list.len()].clone();
            rest /= list.len();
            item
        };
        lists.iter().map(&mut next).collect()
    };
    (0..total.min(most)).map(pick).collect()
}

fn texts_of(pieces: &[&str], most: usize) -> Vec<String> {
    let texts = (1..=PIECES).flat_map(|length| picks(&vec![pieces.to_vec(); length], most));
    texts.map(|pieces| pieces.concat()).collect()
}

/// Every list of types that resolves. Those that need no cast share most of the calls.
fn calls(arity: usize, resolve: impl Fn(&[Type]) -> SqlResult<Signature>) -> Vec<Vec<String>> {
    let values = values();
    let usable =
        values.iter().filter(|it| arity < 3 || USUAL.split(' ').any(|name| name == it.name));
    let resolved =
        picks(&vec![usable.collect(); arity], usize::MAX).into_iter().filter_map(|list| {
            let types: Vec<_> = list.iter().map(|it: &&Sampled| it.ty).collect();
            Some((resolve(&types).ok()?.args == types, list))
        });
    let resolved: Vec<_> = resolved.collect();
    let share = CALLS / resolved.iter().filter(|(is_exact, _)| *is_exact).count().max(1);
    let each = |(is_exact, list): (bool, Vec<&Sampled>)| {
        let terms: Vec<_> = list.iter().map(|it| it.terms()).collect();
        picks(&terms, if is_exact { share.max(3) } else { 6 })
    };
    resolved.into_iter().flat_map(each).collect()
}

pub fn operators() -> Vec<String> {
    let mut cases = Vec::new();
    for name in SURVEYED_OPERATORS.split(' ') {
        let prefix = calls(1, |types| resolve::operator(name, None, types[0]));
        cases.extend(prefix.iter().map(|args| format!("{name} ({})", args[0])));
        let infix = calls(2, |types| resolve::operator(name, Some(types[0]), types[1]));
        cases.extend(infix.iter().map(|args| args.join(&format!(" {name} "))));
    }
    for args in calls(2, |types| resolve::operator("=", Some(types[0]), types[1])).iter().step_by(3)
    {
        let [a, b] = &args[..] else { unreachable!() };
        cases.extend(["coalesce", "nullif", "greatest"].map(|name| format!("{name}({a}, {b})")));
        cases.extend([format!("{a} IN ({b}, {b})"), format!("{a} IS DISTINCT FROM {b}")]);
    }
    cases
}

pub fn functions() -> Vec<String> {
    let mut cases = Vec::new();
    for name in SURVEYED_FUNCTIONS.split(' ') {
        for args in (0..=4).flat_map(|arity| calls(arity, |types| resolve::function(name, types))) {
            let call = match (name, &args[..]) {
                // It is tried with units instead.
                ("extract", _) => continue,
                _ => format!("pg_catalog.{name}({})", args.join(", ")),
            };
            let is_set = matches!(name, "unnest" | "generate_series");
            cases.push(if is_set { format!("ARRAY(SELECT {call} LIMIT 9)") } else { call });
        }
    }
    cases
}

pub fn aggregates() -> Vec<String> {
    let mut cases = Vec::new();
    for sampled in values() {
        for bag in picks(&vec![sampled.terms(); 2], 150) {
            let mut calls: Vec<_> =
                AGGREGATES.split(' ').map(|name| format!("{name}(x)")).collect();
            calls.extend(["json", "jsonb"].map(|ty| format!("{ty}_object_agg(x, x)")));
            calls.push("string_agg(x, ',')".into());
            let rows = format!("(VALUES ({})) t (x)", bag.join("), ("));
            cases.extend(calls.iter().map(|call| format!("(SELECT {call} FROM {rows})")));
        }
    }
    cases
}

pub fn casts() -> Vec<String> {
    let values = values();
    let targets = values[1..].iter().map(|it| it.name).chain(MODIFIED.split(' '));
    let terms = values.iter().flat_map(Sampled::terms);
    terms.flat_map(|term| targets.clone().map(move |to| format!("{term}::{to}"))).collect()
}

pub fn spellings() -> Vec<String> {
    let spelled = |sampled: Sampled| {
        let texts = texts_of(&sampled.texts, 40_000).into_iter();
        let valid = texts.filter(|text| tributary_value::wire::parse(text, sampled.ty).is_ok());
        valid.map(|text| sampled.literal(&text)).collect::<Vec<_>>()
    };
    read(include_str!("spellings.txt")).into_iter().flat_map(spelled).collect()
}

/// Calls with a text that is in a small language of its own.
pub fn languages() -> Vec<String> {
    let mut cases = Vec::new();
    let is_time = |it: &Sampled| {
        "date time timestamp timestamptz interval".split(' ').any(|name| name == it.name)
    };
    let templates = texts_of(&TEMPLATES.split(' ').collect::<Vec<_>>(), 120);
    for term in values().iter().filter(|it| is_time(it)).flat_map(Sampled::terms) {
        for unit in UNITS.split(' ') {
            cases.extend(
                ["date_part", "date_trunc"].map(|name| format!("{name}('{unit}', {term})")),
            );
            cases.push(format!("extract('{unit}' FROM {term})"));
        }
        cases.extend(ZONES.split(' ').map(|zone| format!("{term} AT TIME ZONE '{zone}'")));
        cases.extend(templates.iter().map(|it| format!("to_char({term}, {})", quoted(it))));
    }
    for template in texts_of(&NUMBER_TEMPLATES.split(' ').collect::<Vec<_>>(), 600) {
        let call = |number| format!("to_char({number}, {})", quoted(&template));
        cases.extend(
            ["0", "-7", "0.495", "-1234.5", "21::int8", "2.5::float8", "-0.001::float4"].map(call),
        );
    }
    for (template, texts) in READINGS {
        for text in texts_of(&texts.split('|').collect::<Vec<_>>(), 300) {
            let call = |name| format!("{name}({}, {})", quoted(&text), quoted(template));
            cases.extend(["to_date", "to_timestamp"].map(call));
        }
    }
    let pieces: Vec<_> =
        PATTERN.replace(r"\|", "¦").split('|').map(|it| it.replace('¦', "|")).collect();
    let patterns = texts_of(&pieces.iter().map(String::as_str).collect::<Vec<_>>(), 2000);
    let similar = texts_of(&SIMILAR.split('|').collect::<Vec<_>>(), 2000);
    let likes = texts_of(&["a", "%", "_", "\\", "É", "b_A"], 300);
    for text in SUBJECTS.map(quoted) {
        for pattern in patterns.iter().map(|it| quoted(it)) {
            cases.extend(["~", "~*"].map(|name| format!("{text} {name} {pattern}")));
            cases.push(format!("substring({text} FROM {pattern})"));
            cases.push(format!(r"regexp_replace({text}, {pattern}, '<\1\&>', 'g')"));
        }
        cases.extend(
            similar.iter().map(|it| format!("substring({text} FROM {} FOR '#')", quoted(it))),
        );
        cases.extend(likes.iter().map(|it| format!("{text} ILIKE {}", quoted(it))));
    }
    cases
}
