//! Literals of each type, valid or not, chosen for their edges. `|` separates them.

use tributary_value::{Element, Type};

const MOMENTS: &str = "2024-02-29 13:45:59.987654|1999-12-31T23:59:59.5+02:30|2021-01-03|0044-03-15 12:00 BC|2023-01-31 24:00:00Z|infinity|epoch|2023-02-29|2024-01-01 25:00|2024-01-01 00:00+16|x";
const DOCUMENTS: &str = r#"{"b": [1, 2.50, {"c": null}],"aa":"x\n\u00e9", "a":1e2, "a":3}| [1, "a", [2]] |"a"|1.0|true|null|{"a":3.0}|[1]|{"a"|01"#;

pub const SAMPLES: &[(Type, &str)] = &[
    (Type::Unknown, "1|a"),
    (Type::Bool, "t| NO |of|o|2"),
    (Type::Int2, "0|-3|32767|-32768|32768"),
    (Type::Int4, "0|1| +2 |-1|7|2147483647|-2147483648|1.0|"),
    (Type::Int8, "3|-9223372036854775808|9223372036854775807|9223372036854775808"),
    (Type::Oid, "7|4294967295|4294967296"),
    (Type::Float4, "0.1|-2.5|1234567|3e38|1e39|NaN"),
    (Type::Float8, "0|-0|0.1|2.5|-3.5|1e15|123456789012345|1e-5|1e308|1.5e308|1e-400|-inf|NaN|x"),
    (
        Type::Numeric,
        "0|0.000|1|1.50|-2.5|3|9999.9995|10000|.00001230|-1e3|123456789012345678901234.567|1e|.|NaN| nan |-NaN",
    ),
    (Type::Text, r"|a|Héllo wörld|  a,b,,c |%l_o%|\%|^[a-h](.)|hex|12"),
    (Type::Varchar, "a|a "),
    (Type::Bpchar, "a|a  |b"),
    (Type::Name, "a|b"),
    (Type::Char, "r|"),
    (Type::Bytea, r"\x|\x00ff01|a\\\001|\x0|\9"),
    (
        Type::Date,
        "2024-02-29|2000-01-01|0001-12-31 BC|20210103|1900-03-01 10:00|-infinity|2023-13-01|0000-01-01",
    ),
    (Type::Time, "00:00|13:45:59.9995|24:00:00|24:00:01|10:61|1:02.5"),
    (Type::Timestamp, MOMENTS),
    (Type::Timestamptz, MOMENTS),
    (
        Type::Interval,
        "0|1 mon|30 days|-1 year 2 mons -3 days 04:05:06.7|1.5 weeks 2h ago|1.55 years|P1Y2M3DT4H5M6S|3 -1:30|1 eon|1:02.5|P1|PT1|P0001-02-03T04:05:06|P00010203T040506|P1.5DT-2M|P|1-2|-1-2 3 4:05|1 day 1 day|1 hour 1:00|1 quarter",
    ),
    (
        Type::Uuid,
        "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11|{00eebc999c0b4ef8bb6d6bb9bd380a11}|a0eebc99",
    ),
    (
        Type::Inet,
        "10.1.2.3|10.0.0.0/8|10.1.2.3/8|10.1.0.0/15|9.255.0.1/32|0.0.0.0/0|::|::1|::1.2.3.4|::FFFF:1.2.3.4/100|1:0:0:2:0:0:0:3|1:0:2:3:4:5:6:7/64|0:0:1::1:0:0|1.2.3|1.2.3.4/33|1.2.3.256| 1.2.3.4|::g",
    ),
    (Type::Json, DOCUMENTS),
    (Type::Jsonb, DOCUMENTS),
    (Type::Array(Element::Int4), "{}|{1}|{ 1, NULL ,7}|{1,}|{a}|1"),
    (Type::Array(Element::Text), r#"{b,2,c}|{"", a b ,"NULL",null,"q\"\\",x\,y}|{"a}"#),
];

pub const PREFIX_OPERATORS: &str = "- + @ ~";
pub const OPERATORS: &str =
    "= <> < >= + - * / % ^ & | # << >> <<= >>= || ~~ !~~* ~ !~* ^@ @> <@ && -> ->> #> #>> ?";

pub const UNARY: &str = "abs sign round trunc floor ceil sqrt exp ln log lower upper length octet_length btrim ltrim rtrim initcap reverse ascii chr md5 concat to_timestamp cardinality to_json to_jsonb array_to_json host family masklen json_typeof jsonb_typeof jsonb_array_length json_build_array jsonb_build_array";
pub const BINARY: &str = "age mod round trunc substring btrim lpad strpos left right like_escape encode decode string_to_array array_length array_lower array_to_string array_cat array_append array_prepend array_remove array_position json_build_object";
pub const TERNARY: &str = "substr translate replace rpad split_part make_date";

pub const TIME_TEMPLATES: &str = r#"|YYYY-MM-DD"T"HH24:MI:SS.US|yy/q hh12.ms am PM é|FMDay, FMDD FMMonth YYYY|DAY MONTH month Dy mon HH|FMHH12:FMMI FMYYYY FMYY|DDth|Yyyy|IW|at "x"#;

pub const UNITS: &str = "microseconds ms second minute hour day week month quarter YEAR decade century millennium dow isodow doy isoyear epoch eon";

pub const MODIFIERS: &[(Type, &[i32])] = &[
    (Type::Varchar, &[3]),
    (Type::Bpchar, &[4]),
    (Type::Numeric, &[7, 3]),
    (Type::Numeric, &[2, -3]),
    (Type::Numeric, &[1]),
    (Type::Timestamp, &[0]),
    (Type::Time, &[3]),
];
