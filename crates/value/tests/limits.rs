//! What an expression may cost, and that the count is the same wherever it is taken.

use proptest::prelude::*;
use tributary_value::resolve::Coercion;
use tributary_value::{
    Comparison, Element, Expr, Function, Meter, Scope, SqlResult, SqlState, Sum, Type, Value,
    meter, resolve, row, wire,
};

const TOO_COSTLY: SqlState = SqlState::PROGRAM_LIMIT_EXCEEDED;

fn text(text: impl AsRef<str>) -> Expr {
    Expr::Const(Value::text(text))
}

fn operator(name: &str, ty: Type, left: Expr, right: Expr) -> Expr {
    resolve::operator(name, Some(ty), ty).unwrap().build(vec![left, right])
}

fn on_texts(name: &str, args: Vec<Expr>) -> Expr {
    resolve::function(name, &vec![Type::Text; args.len()]).unwrap().build(args)
}

fn matches(name: &str, subject: &str, pattern: &str) -> SqlResult<Value> {
    eval(&operator(name, Type::Text, text(subject), text(pattern)))
}

fn eval(expr: &Expr) -> SqlResult<Value> {
    expr.eval(&[], &Scope::default())
}

#[test]
fn a_regular_expression_that_is_too_large_is_never_compiled() {
    let nested = "((((){200}){200}){200}){200}";
    for pattern in [&"(a)".repeat(30_000), &"a".repeat(1 << 20), nested, "(?:a{999}){999}"] {
        let error = matches("~", "a", pattern).unwrap_err();
        assert_eq!(error.state, SqlState::INVALID_REGULAR_EXPRESSION);
    }
    let words: Vec<_> = (0..1000).map(|n| format!("word{n}x")).collect();
    assert_eq!(matches("~", "a word999x", &format!("({})", words.join("|"))), Ok(true.into()));
}

#[test]
fn no_part_of_a_regular_expression_hides_from_its_price_in_a_class() {
    for class in ["[!-[:]", "[!-[:alpha:]", r"[\--[:]", r"[\\!-[:]"] {
        let error = matches("~", "a", &format!("{class}?(?:(?:a?){{200}}){{200}}]")).unwrap_err();
        assert_eq!(error.state, SqlState::INVALID_REGULAR_EXPRESSION, "{class}");
    }
    for class in ["[-[:alpha:]]", "[^-[:digit:]]", r"[_\-[:alpha:]]", "[[:alpha:]-]", "[0-[a]"] {
        assert_eq!(matches("~", "a", class), Ok(true.into()), "{class}");
    }
}

#[test]
fn a_search_that_is_too_long_is_never_begun() {
    let error = matches("~", &"a".repeat(1 << 20), &("a?".repeat(5000) + "b")).unwrap_err();
    assert_eq!(error.state, TOO_COSTLY);
}

#[test]
fn like_is_linear_in_plain_parts_and_counts_the_others() {
    let (subject, part) = ("a".repeat(2_000_000), "a".repeat(1_000_000));
    for pattern in [format!("%{part}b"), format!("%{part}b%"), format!("%{part}%{part}%b")] {
        assert_eq!(matches("~~", &subject, &pattern), Ok(false.into()));
    }
    let result = Meter::new(50_000_000).run(|| matches("~~", &subject, &format!("%_{part}b%")));
    assert_eq!(result.unwrap_err().state, TOO_COSTLY);
}

fn slow_like(text: &[char], pattern: &[char]) -> bool {
    match (pattern, text) {
        ([], _) => text.is_empty(),
        (['%', rest @ ..], _) => (0..=text.len()).any(|at| slow_like(&text[at..], rest)),
        (_, []) => false,
        (['_', rest @ ..], [_, text @ ..]) => slow_like(text, rest),
        (['\\', c, rest @ ..] | [c, rest @ ..], [first, text @ ..]) => {
            c == first && slow_like(text, rest)
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]
    #[test]
    fn like_agrees_with_its_definition(text in "[aé%]{0,7}", pattern in r"([aé%_]|\\[a%]){0,6}") {
        let chars = |text: &str| text.chars().collect::<Vec<_>>();
        let expected = slow_like(&chars(&text), &chars(&pattern));
        prop_assert_eq!(matches("~~", &text, &pattern), Ok(expected.into()));
    }
}

#[test]
fn no_value_or_row_grows_past_its_limit() {
    let row = [Value::text("a".repeat(8 << 20))];
    let array = Expr::Array(vec![Expr::Column(0); 537]);
    assert!(!array.is_total());
    assert_eq!(array.eval(&row, &Scope::default()).unwrap_err().state, TOO_COSTLY);
    assert_eq!(row::check_size([&row[0]; 9]).unwrap_err().state, TOO_COSTLY);

    let numbers = vec!["1e131000"; 1000].join(",");
    let numerics = Type::Array(Element::Numeric);
    for (text, ty) in [(format!("{{{numbers}}}"), numerics), (format!("[{numbers}]"), Type::Jsonb)]
    {
        assert_eq!(wire::parse(&text, ty).unwrap_err().state, TOO_COSTLY);
    }
}

#[test]
fn what_is_quadratic_is_counted() {
    let (long, numbers) = ("a".repeat(100_000), (0..20_000).map(|n| n.to_string()));
    let list = text(format!("[{}]", numbers.collect::<Vec<_>>().join(", ")));
    let costly = [
        on_texts("translate", vec![text(&long), text("b".repeat(100_000)), text("")]),
        operator("@>", Type::Jsonb, list.clone(), list),
    ];
    for expr in costly {
        assert_eq!(Meter::new(50_000_000).run(|| eval(&expr)).unwrap_err().state, TOO_COSTLY);
    }
}

#[test]
fn the_count_does_not_depend_on_what_the_thread_did_before() {
    let count = || {
        let mut meter = Meter::new(meter::EVALUATION_STEPS);
        for n in 0..100 {
            meter.run(|| {
                (0..20).for_each(|m| _ = matches("~", "abc", &format!("b{}", m % n.max(1))))
            });
        }
        meter.used()
    };
    let fresh = std::thread::spawn(count).join().unwrap();
    assert_eq!([count(), count()], [fresh; 2]);
}

#[test]
fn a_total_expression_is_counted_but_never_stopped() {
    let lower = on_texts("lower", vec![Expr::Column(0)]);
    assert!(lower.is_total());
    let mut meter = Meter::new(1);
    assert_eq!(meter.run(|| lower.eval_total(&["A".into()])), Ok("a".into()));
    assert!(meter.used() > 1 && meter.run(|| meter::spend(0)).is_err());
    assert!(!Expr::Coalesce(vec![lower; 1000]).is_total());
}

/// The steps that `work` takes.
fn steps<T>(work: impl FnOnce() -> T) -> u64 {
    let mut meter = Meter::new(u64::MAX);
    meter.run(work);
    meter.used()
}

/// Pairs of equal values, of which the second takes far longer to compare, and a smaller third.
fn short_and_long() -> [(Type, [Value; 3]); 2] {
    let three = |ty, short: &str, long: String, less: &str| {
        (ty, [short, &long, less].map(|text| wire::parse(text, ty).unwrap()))
    };
    [
        three(Type::Bpchar, "b", format!("b{}", " ".repeat(500_000)), "a"),
        three(Type::Numeric, "2", format!("2.{}", "0".repeat(16_000)), "1"),
    ]
}

#[test]
fn comparing_with_a_long_value_is_counted() {
    for (_, [short, long, _]) in short_and_long() {
        assert!(steps(|| assert!(short.sql_cmp(&long).is_eq())) >= 500_000);
    }
    let mut sum = Sum::default();
    sum.add(&wire::parse(&"7".repeat(16_000), Type::Numeric).unwrap(), 1);
    assert!(steps(|| sum.add(&Value::Numeric(1.into()), 1)) >= 500_000);
}

/// These are total, so no meter would stop them.
#[test]
fn a_long_value_is_gone_through_once_however_many_it_is_compared_with() {
    for (ty, [short, long, less]) in short_and_long() {
        let list = ty.array().unwrap();
        let many =
            |last: &Value| Value::array([vec![less.clone(); 200], vec![last.clone()]].concat());
        let (shorts, longs, one) = (many(&short), many(&long), Value::array([long.clone()]));
        let [a, b] = [0, 1].map(Expr::Column);
        let call =
            |name| resolve::function(name, &[list, ty]).unwrap().build(vec![a.clone(), b.clone()]);
        let any = Expr::Any(Comparison::Eq, Box::new(b.clone()), Box::new(a.clone()));
        let greatest =
            Expr::Call(Function::Greatest, [vec![a.clone()], vec![b.clone(); 200]].concat());
        let cases = [
            (call("array_position"), [&shorts, &long], Value::Int(201)),
            (call("array_remove"), [&shorts, &long], Value::array(vec![less.clone(); 200])),
            (any, [&shorts, &long], true.into()),
            (operator("@>", list, a.clone(), b.clone()), [&shorts, &one], true.into()),
            (operator("@>", list, a.clone(), b.clone()), [&longs, &shorts], true.into()),
            (operator("&&", list, a.clone(), b.clone()), [&one, &shorts], true.into()),
            (greatest, [&long, &short], long.clone()),
        ];
        for (expr, row, expected) in cases {
            assert!(expr.is_total());
            let taken = steps(|| {
                assert!(expr.eval(&row.map(Value::clone), &Scope::default()) == Ok(expected))
            });
            assert!(taken < 30 * long.weight() as u64, "{expr:?} took {taken} steps");
        }
    }
}

#[test]
fn a_power_pays_for_the_digits_that_it_rounds_away() {
    let number = |number: i64| Expr::Const(Value::Numeric(number.into()));
    let power = operator("^", Type::Numeric, number(9), number(-131_000));
    assert_eq!(Meter::new(4_000_000).run(|| eval(&power)).unwrap_err().state, TOO_COSTLY);
    assert!(eval(&power).is_ok());
}

#[test]
fn padding_to_megabytes_is_neither_total_nor_cheap() {
    let padded = |length| {
        let modifier = Type::Bpchar.modifier(&[length]).unwrap();
        resolve::cast(Expr::Column(0), Type::Text, Type::Bpchar, modifier, Coercion::Explicit)
            .unwrap()
    };
    assert!(padded(255).is_total() && !padded(255).may_be_costly());
    assert!(!padded(10 << 20).is_total() && padded(10 << 20).may_be_costly());
}

#[test]
fn a_float_that_needs_more_digits_pays_for_them() {
    let print = |float: f64| {
        let mut meter = Meter::new(u64::MAX);
        let text = meter.run(|| wire::to_text(&Value::float(float), Type::Float8));
        (text.unwrap(), meter.used() > 0)
    };
    assert_eq!(print(1e22), ("1e+22".into(), false));
    assert_eq!(print(-1e23), ("-9.999999999999999e+22".into(), true));
}
