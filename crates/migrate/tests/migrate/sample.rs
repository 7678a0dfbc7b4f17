//! Makes values of any type that can be deserialized, and notes the shape of each type that it meets.
//!
//! It takes each enum's variants in turn, so enough samples have them all.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

/// Enough to go through every variant of the deepest enum.
const SAMPLES: usize = 1500;
/// After so many enums and containers, the rest of a sample is as small as it can be.
const BUDGET: usize = 60;

/// A struct, or a variant with its number.
type Place = (&'static str, Option<(usize, &'static str)>);

#[derive(Default)]
pub struct Sampler {
    /// The name and the type of each field, by position.
    shapes: BTreeMap<Place, BTreeMap<usize, (&'static str, &'static str)>>,
    visits: BTreeMap<Place, usize>,
    budget: usize,
}

impl Sampler {
    pub fn all<T: DeserializeOwned>(&mut self) -> Vec<T> {
        self.with(|sampler| T::deserialize(sampler))
    }

    /// Leaves out those that the type refuses.
    pub fn with<T>(&mut self, make: impl Fn(&mut Sampler) -> Result<T, Error>) -> Vec<T> {
        let one = |_| {
            self.budget = BUDGET;
            make(self).ok()
        };
        (0..SAMPLES).filter_map(one).collect()
    }

    /// A line for each of our own types.
    pub fn shapes(&self) -> String {
        let mut lines = BTreeMap::<String, Vec<String>>::new();
        for ((owner, variant), fields) in &self.shapes {
            let Some((name, _)) =
                owner.strip_prefix("tributary_").and_then(|it| it.split_once("::"))
            else {
                continue;
            };
            let field =
                |(name, ty): &(&str, &str)| format!("{name} {}", short(ty)).trim().to_owned();
            let fields = Vec::from_iter(fields.values().map(field)).join(", ");
            lines.entry(format!("{name} {}", short(owner))).or_default().push(match variant {
                Some((_, variant)) if fields.is_empty() => variant.to_string(),
                Some((_, variant)) => format!("{variant}({fields})"),
                None => fields,
            });
        }
        lines.into_iter().map(|(name, parts)| format!("{name}: {}\n", parts.join(" | "))).collect()
    }

    fn spend(&mut self) -> bool {
        self.budget = self.budget.saturating_sub(1);
        self.budget > 0
    }

    fn turn(&mut self, place: Place, of: usize) -> usize {
        let visits = self.visits.entry(place).or_default();
        *visits += 1;
        *visits % of.max(1)
    }

    /// Named fields begin with each in turn, so that one which is refused does not hide those after it.
    fn fields(&mut self, place: Place, names: &'static [&'static str], count: usize) -> Fields<'_> {
        let first = if names.is_empty() { 0 } else { self.turn(place, count) };
        Fields { sampler: self, place, names, count, next: first, end: first + count }
    }
}

/// Without the paths of its parts.
fn short(name: &str) -> String {
    let parts = name.split_inclusive(|letter: char| "<>()[],; ".contains(letter));
    parts.filter_map(|part| part.rsplit("::").next()).collect()
}

struct Fields<'a> {
    sampler: &'a mut Sampler,
    place: Place,
    names: &'static [&'static str],
    count: usize,
    next: usize,
    end: usize,
}

impl Fields<'_> {
    fn value<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let at = self.next % self.count;
        self.next += 1;
        let field = (self.names.get(at).copied().unwrap_or_default(), type_name::<S::Value>());
        self.sampler.shapes.entry(self.place).or_default().insert(at, field);
        seed.deserialize(&mut *self.sampler)
    }
}

impl<'de> SeqAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        (self.next < self.end).then(|| self.value(seed)).transpose()
    }
}

impl<'de> MapAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let key = || match self.names.get(self.next % self.count.max(1)) {
            Some(name) => seed.deserialize(name.into_deserializer()),
            None => seed.deserialize(&mut *self.sampler),
        };
        (self.next < self.end).then(key).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.value(seed)
    }
}

struct Variant<'a>(&'a mut Sampler, Place);

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let (_, name) = self.1.1.expect("it is a variant");
        Ok((seed.deserialize(name.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.0.fields(self.1, &[], 1).value(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.0.fields(self.1, &[], count))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_map(self.0.fields(self.1, names, names.len()))
    }
}

macro_rules! plain {
    ($($method:ident)* => $visit:ident($value:expr)) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($value)
        }
    )*};
}

/// For what is not one of our types.
const ELSEWHERE: Place = ("", None);

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    plain!(deserialize_any => visit_u8(3));
    plain!(deserialize_bool => visit_bool(true));
    // It is also a numeric.
    plain!(deserialize_str deserialize_string => visit_str("1.5"));
    // They are also a roster.
    plain!(deserialize_bytes deserialize_byte_buf => visit_borrowed_bytes(&[7; 8]));
    serde::forward_to_deserialize_any!(
        i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char unit unit_struct identifier ignored_any
    );

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.spend() { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // Those would be packs of riders, which are checked.
        let count = self.spend() && short(type_name::<V::Value>()) != "Vec<Bytes>";
        visitor.visit_seq(self.fields(ELSEWHERE, &[], count.into()))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.spend();
        visitor.visit_map(self.fields(ELSEWHERE, &[], count.into()))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(ELSEWHERE, &[], count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields((type_name::<V::Value>(), None), &[], count))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct(name, 1, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_map(self.fields((type_name::<V::Value>(), None), names, names.len()))
    }

    /// No enum's first variant holds that enum.
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let place = |at: usize| (type_name::<V::Value>(), Some((at, names[at])));
        (0..names.len()).for_each(|at| _ = self.shapes.entry(place(at)).or_default());
        let at =
            if self.spend() { self.turn((type_name::<V::Value>(), None), names.len()) } else { 0 };
        visitor.visit_enum(Variant(self, place(at)))
    }
}
