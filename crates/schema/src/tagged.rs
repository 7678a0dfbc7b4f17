//! How a catalog, a delta or a definition is stored and sent: as MessagePack, with the names of its
//! fields and variants. Names repeat so much that it is also compressed.
//!
//! So what was stored still reads after a type has gained a variant, or a field with
//! `#[serde(default)]`, after a field has gone, and in any order. Only a new *name* needs a migration.
//!
//! Invariant: to the format around it, such a value is one string of bytes.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The fastest that is not made for speed alone.
const LEVEL: i32 = 1;

/// A value that is encoded in this way, whatever format holds it.
#[derive(Clone, Debug, PartialEq)]
pub struct Tagged<T>(pub T);

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let named = rmp_serde::to_vec_named(&self.0).map_err(S::Error::custom)?;
        serializer.serialize_bytes(&zstd::bulk::compress(&named, LEVEL).map_err(S::Error::custom)?)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Tagged<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let compressed = Bytes::deserialize(deserializer)?;
        let named = zstd::decode_all(&compressed[..]).map_err(D::Error::custom)?;
        let mut reader = rmp_serde::Deserializer::from_read_ref(&named);
        // The binder bounds the depth of a definition. Whatever was stored must be read.
        reader.set_max_depth(u16::MAX.into());
        T::deserialize(&mut reader).map(Tagged).map_err(D::Error::custom)
    }
}

/// Has a type be [`Tagged`] wherever it appears. It derives its encoding with `#[serde(remote = "Self")]`.
macro_rules! always_tagged {
    ($name:ident) => {
        const _: () = {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};
            use $crate::Tagged;

            #[derive(Serialize)]
            struct Borrowed<'a>(#[serde(with = "Plain")] &'a $name);
            #[derive(Deserialize)]
            struct Owned(#[serde(with = "Plain")] $name);
            type Plain = $name;

            impl Serialize for $name {
                fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    Tagged(Borrowed(self)).serialize(serializer)
                }
            }

            impl<'de> Deserialize<'de> for $name {
                fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                    Tagged::<Owned>::deserialize(deserializer).map(|it| it.0.0)
                }
            }
        };
    };
}
pub(crate) use always_tagged;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Catalog, Delta, Restoring};

    fn recoded<T: DeserializeOwned>(stored: &impl Serialize) -> T {
        postcard::from_bytes(&postcard::to_stdvec(stored).unwrap()).unwrap()
    }

    #[test]
    fn a_catalog_and_a_delta_are_read_though_they_lack_fields_and_have_others() {
        #[derive(Serialize)]
        struct Earlier {
            gone: Vec<String>,
            last_id: u32,
            version: u64,
        }
        let earlier = (Tagged(Earlier { gone: vec!["x".into()], last_id: 5, version: 9 }), 77_u8);
        let expected = Catalog { version: 9, last_id: 5, ..Catalog::default() };
        assert_eq!(recoded::<(Delta, u8)>(&earlier), (Delta::between(&expected, &expected), 77));
        assert_eq!(recoded::<(Catalog, u8)>(&earlier), (expected, 77));
    }

    #[test]
    fn a_delta_that_takes_a_value_away_still_does_so_once_it_is_stored() {
        let mut catalog = Catalog { restoring: Some(Restoring::Loading(3)), ..Catalog::default() };
        recoded::<Delta>(&Delta::between(&catalog, &Catalog::default())).apply(&mut catalog);
        assert_eq!(catalog, Catalog::default());
    }
}
