//! Everything that some release of PostgreSQL does otherwise than Tributary.
//!
//! Invariant: a release that was not surveyed has none of these. journal/releases.md has the evidence.

use std::ops::RangeInclusive;

const FIRST: u32 = 13;
const LAST: u32 = 18;

macro_rules! features {
    ($($name:ident, $releases:expr, $what:literal;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Feature { $($name),* }

        impl Feature {
            pub const ALL: &[Feature] = &[$(Feature::$name),*];

            /// The releases that do it as Tributary does, and what it is.
            fn entry(self) -> (Option<RangeInclusive<u32>>, &'static str) {
                match self { $(Feature::$name => ($releases.into(), $what)),* }
            }
        }
    };
}

features! {
    Unsurveyed, None, "a function or operator that was never compared with PostgreSQL's";
    DefaultCollation, None, "the default collation by name";
    DoubtfulCollation, None, "two collations, or one on what is not text";
    LongName, None, "a name of over 63 bytes, of which PostgreSQL gives notice";
    ReducedPrecision, None, "more than six digits of a second, of which PostgreSQL warns";
    KeywordLabel, 14..=LAST, "a keyword as a column's label without AS";
    SubstringSimilar, 14..=LAST, "SIMILAR in substring";
    GroupQuantifier, 14..=LAST, "ALL or DISTINCT after GROUP BY";
    UnnamedBoolean, 15..=LAST, "true or false as a column without a label";
    UnnamedSubquery, 16..=LAST, "a subquery in FROM without an alias";
    NumberSpelling, 16..=LAST, "a number with an underscore, or in another base";
    VerticalTab, 16..=LAST, "a vertical tab";
    NumericPower, FIRST..=15, "a power of a numeric";
}

impl Feature {
    pub fn is_in(self, release: u32) -> bool {
        self.entry().0.is_some_and(|releases| releases.contains(&release))
    }

    /// Why a query that needs it is left to a `release` that lacks it.
    pub fn objection(self, release: u32) -> String {
        match self.entry() {
            (None, what) => format!("it has {what}"),
            (_, what) if (FIRST..=LAST).contains(&release) => {
                format!("it has {what}, which PostgreSQL {release} treats otherwise")
            }
            (_, what) => {
                format!("it has {what}, which varies by release, and this release is not known")
            }
        }
    }
}
