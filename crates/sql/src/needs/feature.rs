//! Everything that some release of PostgreSQL does otherwise than Tributary.
//!
//! Invariant: a release that was not surveyed has none of these. journal/releases.md has the evidence.

use std::ops::RangeInclusive;

const FIRST: u32 = 13;
const LAST: u32 = 18;

macro_rules! features {
    ($($name:ident, $releases:expr, $what:literal;)*) => {
        /// Something that a query can need of a release.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Feature { $($name),* }

        impl Feature {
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
    LooseTypes, None, "a call that PostgreSQL may not resolve for these types";
    PaddedChar, None, "a cast from \"char\" to character";
    LocalNumber, None, "to_char of a number with a template that may depend on the locale";
    SearchClause, None, "SEARCH or CYCLE";
    Extract, 14..=LAST, "extract";
    FloatLimits, 14..=LAST, "a quotient, a power or exp of floats that may be infinite";
    MixedArray, 14..=LAST, "an array function with elements of two types";
    MixedDefault, 14..=LAST, "lag or lead with a default of another type";
    ClassEscape, 14..=LAST, "a regular expression that may have an escape or [:word:] in brackets";
    NegativePart, 14..=LAST, "split_part with a position that may be negative";
    KeywordLabel, 14..=LAST, "a keyword as a column's label without AS";
    SubstringSimilar, 14..=LAST, "SIMILAR in substring";
    GroupQuantifier, 14..=LAST, "ALL or DISTINCT after GROUP BY";
    IntervalInput, 15..=LAST, "an interval from a text that may have a fraction or a long number";
    CharInput, 15..=LAST, "a \"char\" from a text that may have an escape";
    OuterScale, 15..=LAST, "a numeric whose scale is negative, or more than its precision";
    UnnamedBoolean, 15..=LAST, "true or false as a column without a label";
    UnnamedSubquery, 16..=LAST, "a subquery in FROM without an alias";
    NumberSpelling, 16..=LAST, "a number with an underscore, or in another base";
    VerticalTab, 17..=LAST, "a vertical tab";
    ExtremeBytes, 18..=LAST, "min or max of a bytea";
    NumericPower, FIRST..=15, "a power of a numeric";
    DecimalOid, FIRST..=15, "an oid from a text that may begin with 0";
    IntervalQuarter, FIRST..=17, "a field of an interval that may be its quarter";
}

impl Feature {
    pub(super) fn is_in(self, release: Option<u32>) -> bool {
        self.entry().0.zip(release).is_some_and(|(releases, release)| releases.contains(&release))
    }

    /// Why a query that needs it is left to a `release` that lacks it.
    pub fn objection(self, release: Option<u32>) -> String {
        match (self.entry(), release) {
            ((None, what), _) => format!("it has {what}"),
            ((_, what), Some(release @ FIRST..=LAST)) => {
                format!("it has {what}, which PostgreSQL {release} treats otherwise")
            }
            ((_, what), _) => {
                format!("it has {what}, which varies by release, and this release is not known")
            }
        }
    }
}
