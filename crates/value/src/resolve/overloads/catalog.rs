//! The functions with which tools read the system catalogs.
//!
//! Those that ask about what cannot exist here, such as comments and triggers, are constants.

use super::{Recipe, Table};
use crate::Type::*;
use crate::function::ArrayOp;
use crate::{
    AmbientCall, CatalogCall, Element, Expr, Function, Measure, Named, Securable, Signal, Value,
};

impl From<CatalogCall> for Recipe {
    fn from(call: CatalogCall) -> Recipe {
        AmbientCall::Catalog(call).into()
    }
}

fn int(number: i64) -> Expr {
    Expr::Const(Value::Int(number))
}

/// A null modifier is none.
fn format_type(mut args: Vec<Expr>) -> Expr {
    let modifier = Expr::Coalesce(vec![args.remove(1), int(-1)]);
    args.push(modifier);
    Expr::Call(Function::Ambient(AmbientCall::Catalog(CatalogCall::FormatType)), args)
}

/// A sum of sizes is a `numeric`.
fn pretty_numeric(mut args: Vec<Expr>) -> Expr {
    let input = Box::new(args.remove(0));
    let whole = Expr::Cast { input, from: Numeric, to: Int8, modifier: -1, explicit: true };
    let pretty = Function::Ambient(AmbientCall::Catalog(CatalogCall::SizePretty));
    Expr::Call(pretty, vec![whole])
}

fn setting(name: &'static str) -> Expr {
    Expr::Call(Function::Ambient(AmbientCall::CurrentSetting), vec![Expr::Const(name.into())])
}

fn schemas(args: Vec<Expr>) -> Expr {
    Expr::Call(Function::Ambient(AmbientCall::Catalog(CatalogCall::CurrentSchemas)), args)
}

fn current_schema(_: Vec<Expr>) -> Expr {
    let schemas = schemas(vec![Expr::FALSE, setting("search_path")]);
    Expr::Call(Function::Subscript, vec![schemas, int(1)])
}

fn current_schemas(mut args: Vec<Expr>) -> Expr {
    args.push(setting("search_path"));
    schemas(args)
}

fn of_current_user(mut args: Vec<Expr>, kind: Securable) -> Expr {
    args.insert(0, Expr::Call(Function::Ambient(AmbientCall::CurrentUser), Vec::new()));
    Expr::Call(Function::Ambient(AmbientCall::Catalog(CatalogCall::HasPrivilege(kind))), args)
}

fn subscripts<const FIRST: i64>(args: Vec<Expr>) -> Expr {
    let length = Expr::Call(Function::Array(ArrayOp::Length), args);
    let subtract = Function::Math(crate::function::MathOp::Subtract, Int4);
    let last = Expr::Call(subtract, vec![length, int(1 - FIRST)]);
    Expr::Call(Function::Array(ArrayOp::Series), vec![int(FIRST), last])
}

impl Table<'_> {
    pub(super) fn catalog_functions(&mut self) {
        use CatalogCall::*;
        for named in [Named::Relation, Named::Type, Named::Schema] {
            self.add(&format!("to_{}", Reg(named)), &[Text], Reg(named), TryLookup(named));
        }
        self.add("format_type", &[Oid, Int4], Text, Recipe::Custom(format_type));
        self.add("pg_get_serial_sequence", &[Text, Text], Text, SerialSequence);
        self.add("pg_table_is_visible", &[Oid], Bool, TableIsVisible);
        self.add("pg_get_indexdef", &[Oid], Text, IndexDefinition);
        self.add("pg_get_indexdef", &[Oid, Int4, Bool], Text, IndexDefinition);
        for args in [&[Oid][..], &[Oid, Bool]] {
            self.add("pg_get_constraintdef", args, Text, ConstraintDefinition);
            self.add("pg_get_viewdef", args, Text, ViewDefinition);
        }
        // The catalogs hold expressions as text already.
        self.add("pg_get_expr", &[Text, Oid], Text, Recipe::Argument);
        self.add("pg_get_expr", &[Text, Oid, Bool], Text, Recipe::Argument);
        self.add("pg_get_userbyid", &[Oid], Name, UserName);
        self.add("pg_encoding_to_char", &[Int4], Name, EncodingName);
        self.add("current_schemas", &[Bool], Array(Element::Name), Recipe::Custom(current_schemas));
        self.add("current_schema", &[], Name, Recipe::Custom(current_schema));
        self.add("quote_ident", &[Text], Text, QuoteIdentifier);
        self.add("quote_literal", &[Text], Text, QuoteLiteral);
        self.add("session_user", &[], Name, Recipe::Custom(|_| setting("session_authorization")));
        self.privileges();
        self.operators_functions();
        self.absent_objects();
        self.vector_functions();
    }

    fn operators_functions(&mut self) {
        use AmbientCall::Size;
        let relation = &[Reg(Named::Relation)];
        self.add("pg_blocking_pids", &[Int4], Array(Element::Int4), AmbientCall::BlockingPids);
        self.add("pg_cancel_backend", &[Int4], Bool, AmbientCall::Signal(Signal::Cancel));
        self.add("pg_terminate_backend", &[Int4], Bool, AmbientCall::Signal(Signal::Terminate));
        self.add("pg_relation_size pg_table_size", relation, Int8, Size(Measure::Relation));
        self.add("pg_indexes_size", relation, Int8, Size(Measure::Indexes));
        self.add("pg_total_relation_size", relation, Int8, Size(Measure::Total));
        for database in [Name, Oid] {
            self.add("pg_database_size", &[database], Int8, Size(Measure::Database));
        }
        self.add("pg_size_pretty", &[Int8], Text, CatalogCall::SizePretty);
        self.add("pg_size_pretty", &[Numeric], Text, Recipe::Custom(pretty_numeric));
    }

    fn privileges(&mut self) {
        use Securable::*;
        let mut add = |name: &str, kind, own: fn(Vec<Expr>) -> Expr| {
            for object in [Text, Oid] {
                self.add(name, &[Name, object, Text], Bool, CatalogCall::HasPrivilege(kind));
                self.add(name, &[object, Text], Bool, Recipe::Custom(own));
            }
        };
        add("has_database_privilege", Database, |args| of_current_user(args, Database));
        add("has_schema_privilege", Schema, |args| of_current_user(args, Schema));
        add("has_table_privilege", Table, |args| of_current_user(args, Table));
        add("has_sequence_privilege", Sequence, |args| of_current_user(args, Sequence));
    }

    fn absent_objects(&mut self) {
        let constant = |value: Value| Recipe::Constant(value);
        let of_oid =
            "obj_description pg_get_statisticsobjdef_columns pg_get_triggerdef pg_get_ruledef";
        self.add(of_oid, &[Oid], Text, constant(Value::Null));
        self.add("obj_description shobj_description", &[Oid, Name], Text, constant(Value::Null));
        self.add("col_description", &[Oid, Int4], Text, constant(Value::Null));
        self.add("pg_get_triggerdef pg_get_ruledef", &[Oid, Bool], Text, constant(Value::Null));
        self.add("acldefault", &[Char, Oid], Array(Element::Text), constant(Value::array([])));
        self.add("pg_partition_ancestors", &[Oid], Oid, constant(Value::array([])));
        self.add("pg_relation_is_publishable", &[Oid], Bool, constant(false.into()));
        self.add("pg_is_in_recovery", &[], Bool, constant(false.into()));
        self.add("pg_type_is_visible pg_collation_is_visible", &[Oid], Bool, constant(true.into()));
    }

    fn vector_functions(&mut self) {
        self.add("unnest", &[Int2Vector], Int2, Recipe::Argument);
        self.add("generate_subscripts", &[Int2Vector, Int4], Int4, Recipe::Custom(subscripts::<0>));
        if let Some(&array @ Array(_)) = self.args.first() {
            self.add("generate_subscripts", &[array, Int4], Int4, Recipe::Custom(subscripts::<1>));
        }
    }
}
