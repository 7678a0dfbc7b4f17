//! What the encodings, sums and expressions promise, on generated values.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tributary_value::wire::{self, Format};
use tributary_value::{
    AmbientCall, Comparison, Direction, Expr, Function, Interval, Scope, Sum, Type, Value, key,
    resolve, row,
};

fn values(ty: Type) -> BoxedStrategy<Value> {
    let parsed = |pattern: &'static str| {
        pattern.prop_map(move |text| wire::parse(&text, ty).unwrap()).boxed()
    };
    let present = match ty {
        Type::Bool => parsed("[tf]"),
        Type::Int2 | Type::Int4 | Type::Oid => parsed("-?[0-9]{1,4}"),
        Type::Int8 => {
            (any::<i64>(), 0..64).prop_map(|(bits, shift)| Value::Int(bits >> shift)).boxed()
        }
        Type::Float4 | Type::Float8 => parsed("-?(0|inf|[0-9]{1,9}e-?[12]?[0-9])|NaN"),
        Type::Numeric => parsed("-?[019]{1,3}\\.[019]{0,3}(e-?[0-4]?[0-9])?"),
        Type::Bytea => vec(select(&[0, 1, 2, 255][..]), 0..4)
            .prop_map(|bytes| Value::Bytes(bytes.into()))
            .boxed(),
        Type::Date => (-2_451_545..2_145_031_948).prop_map(Value::Date).boxed(),
        Type::Time => (0..=86_400_000_000_i64).prop_map(Value::Time).boxed(),
        Type::Timestamp | Type::Timestamptz => {
            (-1_i64 << 57..1 << 62).prop_map(Value::Timestamp).boxed()
        }
        Type::Interval => (-13..13, -2..3, -2..3_i64)
            .prop_map(|(months, days, n)| {
                Value::Interval(Interval { months, days: days * 30, micros: n * 1_500_000 })
            })
            .boxed(),
        Type::Uuid => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
        Type::Inet => parsed("(1[0-2]\\.0\\.[01]\\.[0-9]|[a-c]::[1-9])(/[1-2]?[1-9])?"),
        Type::Json | Type::Jsonb => parsed("\\[[1-9], \\{\"[ab]\":null\\}\\]"),
        Type::Char | Type::Void => parsed("[a-c]?"),
        Type::Array(element) => vec(values(element.into()), 0..3).prop_map(Value::array).boxed(),
        _ => parsed("[a \\x01é\"\\\\,{]{0,4}|null|a{185,200}"),
    };
    prop_oneof![1 => Just(Value::Null), 9 => present].boxed()
}

fn typed(count: usize) -> impl Strategy<Value = (Type, Vec<Value>)> {
    select(Type::ALL).prop_flat_map(move |ty| (Just(ty), vec(values(ty), count)))
}

fn directions() -> impl Strategy<Value = Direction> {
    any::<(bool, bool)>()
        .prop_map(|(descending, nulls_first)| Direction { descending, nulls_first })
}

fn key_of(value: &Value, direction: Direction) -> Vec<u8> {
    let mut out = Vec::new();
    key::write(&mut out, value, direction);
    out
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn keys_sort_as_values_do((_, values) in typed(6), direction in directions()) {
        for (a, b) in values.iter().flat_map(|a| values.iter().map(move |b| (a, b))) {
            let (key_a, key_b) = (key_of(a, direction), key_of(b, direction));
            prop_assert_eq!(key_a.cmp(&key_b), direction.compare(a, b));
            prop_assert!(key_a == key_b || !key_a.starts_with(&key_b));
        }
    }

    #[test]
    fn keys_split_decode_and_hash((_, values) in typed(2), direction in directions()) {
        let (mut first, second) = (key_of(&values[0], direction), key::encode(&values[1..]));
        let both = [&first[..], &second].concat();
        prop_assert_eq!(key::split_first(&both), Some((&first[..], &second[..])));
        prop_assert_eq!(key::shard_hash_encoded(&both), key::shard_hash(&values[0]));
        prop_assert_eq!(key::encode(&key::decode(&both).unwrap()), key::encode(&values));
        key::complement(&mut first);
        prop_assert_eq!(first, key_of(&values[0], direction.reversed()));
    }

    #[test]
    fn rows_round_trip((_, values) in typed(3)) {
        let encoded = row::encode(&values);
        prop_assert_eq!(&row::decode(&encoded).unwrap(), &values);
        prop_assert_eq!(row::column(&encoded, 2).unwrap(), Some(values[2].clone()));
        let mut selected = Vec::new();
        row::decode_selected(&encoded, |column| column == 1, &mut selected).unwrap();
        prop_assert_eq!(selected, [Value::Null, values[1].clone(), Value::Null]);
        let sent = postcard::to_stdvec(&values).unwrap();
        prop_assert_eq!(postcard::from_bytes::<Vec<Value>>(&sent).unwrap(), values);
    }

    #[test]
    fn wire_formats_round_trip((ty, values) in typed(1), format in select(&[Format::Text, Format::Binary][..])) {
        let (mut direct, mut stored) = (Vec::new(), bytes::BytesMut::new());
        wire::write_field(&mut direct, &values[0], ty, format);
        let encoded = row::encode(&values);
        wire::write_stored(&mut stored, row::fields(&encoded).next().unwrap().unwrap(), ty, format).unwrap();
        prop_assert_eq!(&direct[..], &stored[..]);
        if !values[0].is_null() {
            prop_assert_eq!(&wire::read(&direct[4..], ty, format).unwrap(), &values[0]);
        }
    }

    #[test]
    fn damaged_input_never_panics((ty, values) in typed(1), at: usize, noise in vec(any::<u8>(), 0..3), cut in 0..3_usize) {
        let mut inputs = vec![key::encode(&values), row::encode(&values)];
        for format in [Format::Text, Format::Binary] {
            let mut field = Vec::new();
            wire::write_field(&mut field, &values[0], ty, format);
            inputs.push(field.split_off(4));
        }
        for mut bytes in inputs {
            let at = at % (bytes.len() + 1);
            bytes.splice(at..(at + cut).min(bytes.len()), noise.clone());
            let _ = (key::decode(&bytes), key::shard_hash_encoded(&bytes), row::decode(&bytes));
            let _ = (wire::read(&bytes, ty, Format::Text), wire::read(&bytes, ty, Format::Binary));
        }
    }

    #[test]
    fn a_sum_forgets_what_was_removed(
        (ty, all) in select(&[Type::Int8, Type::Numeric, Type::Interval][..]).prop_flat_map(|ty| (Just(ty), vec(values(ty), 6))),
        kept in 0..6_usize,
    ) {
        let sum_of = |values: &[Value]| values.iter().fold(Sum::default(), |mut sum, value| { sum.add(value, 1); sum });
        let mut sum: Sum = postcard::from_bytes(&postcard::to_stdvec(&sum_of(&all)).unwrap()).unwrap();
        sum.merge(&sum_of(&all[kept..]), -1);
        let expected = sum_of(&all[..kept]);
        prop_assert_eq!((sum.sum(ty), sum.avg()), (expected.sum(ty), expected.avg()));
        prop_assert_eq!(sum, expected);
    }
}

/// Changing these moves or strands every stored row.
#[test]
fn the_disk_formats_are_stable() {
    let values = [Value::Int(5), Value::Int(300), Value::Int(-1), "a".into(), Value::Null];
    assert_eq!(hex::encode(key::encode(&values)), "1551012c0fff5c61007e");
    assert_eq!(hex::encode(row::encode(&values)), "110a1258021101416100");
    assert_eq!(key::shard_hash(&Value::Int(42)), 2_753_599_110);
}

#[test]
fn resolving_fills_in_parameters_and_ambient_calls() {
    let draw = Expr::Call(Function::Ambient(AmbientCall::NextVal), vec![Expr::Param(0)]);
    let sum = resolve::operator("+", Some(Type::Int8), Type::Unknown)
        .unwrap()
        .build(vec![draw, Expr::Param(0)]);
    let test = Expr::compare(Comparison::Eq, Expr::Column(0), sum);
    assert!(!test.is_deterministic() && test.is_volatile() && !test.is_total());
    let resolved = test.resolve(&[2.into()], &mut |_, _: &[Value]| Ok(40.into())).unwrap();
    assert_eq!(resolved, Expr::compare(Comparison::Eq, Expr::Column(0), Expr::Const(42.into())));
}

#[test]
fn a_failure_that_is_never_reached_is_not_one() {
    let divide = resolve::operator("/", Some(Type::Int4), Type::Int4).unwrap();
    let failing = divide.build(vec![Expr::Const(1.into()), Expr::Const(0.into())]);
    let case = Expr::Case {
        arms: vec![(Expr::Outer { depth: 1, column: 0 }, failing)],
        otherwise: Box::new(Expr::NULL),
    }
    .fold();
    let eval = |outer: bool| case.eval(&[], &Scope::default().nested(&[outer.into()]).nested(&[]));
    assert_eq!(eval(false), Ok(Value::Null));
    assert_eq!(eval(true).unwrap_err().state.as_str(), "22012");
}

#[test]
fn a_series_stops_at_its_end_or_the_type_s() {
    let series = |args: [i64; 3]| {
        let call = resolve::function("generate_series", &[Type::Int8; 3]).unwrap();
        call.build(args.map(|arg| Expr::Const(arg.into())).into()).eval(&[], &Scope::default())
    };
    assert_eq!(series([5, 0, -2]), Ok(Value::array([5, 3, 1].map(Value::Int))));
    assert_eq!(series([i64::MAX, i64::MAX, 1]), Ok(Value::array([i64::MAX.into()])));
    assert_eq!(series([1, 0, 1]), Ok(Value::array([])));
}

#[test]
fn a_binary_array_that_does_not_start_at_one_is_refused() {
    let read = |lower_bound: i32| {
        let bytes = [1, 0, 23, 1, lower_bound, 4, 7].map(i32::to_be_bytes).concat();
        wire::read(&bytes, Type::Int4.array().unwrap(), Format::Binary)
    };
    assert_eq!(read(1), Ok(Value::array([Value::Int(7)])));
    assert_eq!(read(0).unwrap_err().state.as_str(), "0A000");
}

fn on_floats(name: &str, args: &[f64]) -> f64 {
    let types = vec![Type::Float8; args.len()];
    let signature = resolve::function(name, &types)
        .or_else(|_| resolve::operator(name, Some(types[0]), types[0]));
    let args = args.iter().map(|arg| Expr::Const(Value::float(*arg))).collect();
    match signature.unwrap().build(args).eval(&[], &Scope::default()) {
        Ok(Value::Float(result)) => result.0,
        other => panic!("{name} gave {other:?}"),
    }
}

/// Each is the exact result, rounded. On the first eight, the GNU C library is off by one bit.
#[test]
fn floats_do_not_depend_on_the_machine() {
    let cases: [(&str, &[f64], f64); 18] = [
        ("exp", &[-25.36], 9.689289652388818e-12),
        ("exp", &[-21.94], 2.9619591664304056e-10),
        ("ln", &[0.691], -0.36961545521446726),
        ("ln", &[1.366], 0.3118867611485984),
        ("log", &[11.0], 1.0413926851582251),
        ("log", &[40.0], 1.6020599913279623),
        ("^", &[183.0, 1.8], 11814.407911942515),
        ("^", &[1410.0, 1.8], 466223.76024892187),
        ("exp", &[1.0], std::f64::consts::E),
        ("exp", &[0.0], 1.0),
        ("ln", &[1.0], 0.0),
        ("log", &[1000.0], 3.0),
        ("log", &[1e-300], -300.0),
        ("^", &[10.0, 22.0], 1e22),
        ("^", &[-3.0, 5.0], -243.0),
        ("^", &[2.0, 1023.0], 8.98846567431158e307),
        ("^", &[2.0, -1074.0], 5e-324),
        ("^", &[-1.0, 1e308], 1.0),
    ];
    for (name, args, expected) in cases {
        assert_eq!(on_floats(name, args).to_bits(), expected.to_bits(), "{name}{args:?}");
    }
}

/// Processors differ in the sign of a NaN that they make, and in what they keep of one that they get.
#[test]
fn the_bits_of_a_nan_do_not_depend_on_the_machine() {
    let (infinity, marked) = (f64::INFINITY, f64::from_bits(0x7ff8_1234_0000_0001));
    for (name, args) in [("-", [infinity; 2]), ("*", [infinity, 0.0]), ("/", [infinity; 2])] {
        assert_eq!(on_floats(name, &args).to_bits(), 0xfff8 << 48, "{name}");
    }
    for (name, args) in [("+", &[marked, -marked][..]), ("*", &[2.0, marked]), ("sqrt", &[marked])]
    {
        assert_eq!(on_floats(name, args).to_bits(), 0x7ff8 << 48, "{name}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]
    #[test]
    fn floats_are_as_near_as_the_systems(x in prop::num::f64::POSITIVE | prop::num::f64::NORMAL | prop::num::f64::SUBNORMAL, y in -700.0..700.0) {
        let is_near = |ours: f64, theirs: f64| ours.to_bits().abs_diff(theirs.to_bits()) <= 2;
        prop_assert!(is_near(on_floats("exp", &[y]), f64::exp(y)));
        for x in [x, 1.0 + y / 1e3, 1.0 + y / 1e15] {
            prop_assert!(is_near(on_floats("ln", &[x]), x.ln()));
            prop_assert!(is_near(on_floats("log", &[x]), x.log10()));
            let y = if x == 1.0 { y } else { y / x.ln() };
            prop_assert!(is_near(on_floats("^", &[x, y]), x.powf(y)));
        }
    }
}

#[test]
fn rounding_cannot_take_a_timestamp_past_the_last() {
    let last = wire::parse("294276-12-31 23:59:59.999999", Type::Timestamptz).unwrap();
    for digits in 0..6 {
        let error = wire::fit(last.clone(), Type::Timestamptz, digits).unwrap_err();
        assert_eq!(error.state.as_str(), "22008");
    }
    assert_eq!(wire::fit(last.clone(), Type::Timestamptz, 6), Ok(last));
}

/// An older version's log entries and sources must give the bits that they gave it.
#[test]
fn a_call_that_an_older_version_stored_still_asks_the_system() {
    let stored = |op: u8, args: &[f64]| {
        let op = postcard::from_bytes(&[op]).unwrap();
        let args: Vec<_> = args.iter().map(|arg| Expr::Const(Value::float(*arg))).collect();
        let [strict, lenient] = [Function::Math, Function::Attempt]
            .map(|call| Expr::Call(call(op, Type::Float8), args.clone()))
            .map(|call| call.eval(&[], &Scope::default()).unwrap());
        assert_eq!(strict, lenient);
        strict
    };
    for x in (1..20_000).map(|n| std::hint::black_box(f64::from(n) / 100.0)) {
        assert_eq!(stored(12, &[x, 1.8]), Value::float(x.powf(1.8)));
        assert_eq!(stored(14, &[x]), Value::float(x.exp()));
        assert_eq!(stored(15, &[x]), Value::float(x.ln()));
        assert_eq!(stored(16, &[x]), Value::float(x.log10()));
    }
}
